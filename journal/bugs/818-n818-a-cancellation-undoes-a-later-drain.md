# N818: A cancellation undoes a later drain

Found by an independent tester of the clients and connectors.

## How it showed

A host's daemon was paused for half a second, and a scheduler gave up on cancelling its drain. It then ordered a drain, with a fresh ticket, and got 200. In 7 runs of 10 the host stopped draining 5 ms later, and admitted a VM (P63, P71).

## Cause

A cancellation first waits for the removal of the note in the data folder, and only then ends the drain. A drain that was ordered during that wait found one in force, and changed nothing. [N851](851-n851-a-delayed-change-undoes-a-later-one.md) orders only the arrivals.

## Fix

A cancellation ends no drain if one has been ordered since it arrived. It then counts as having come just before that order. Changes to the note that wait for each other all write what the latest one wants.

## Test

`api_test.Drain.test_a_cancellation_that_waits_for_the_disk_does_not_undo_a_later_drain` fails without the fix. The tester's script passes. The order of changes to the note was only read.

## Cost

None.

## What failed

On paper: running the orders one at a time. A drain would then wait behind a cancellation whose disk hangs, and not take effect at once.

## Attack

The script that showed the bug passes, and so do the tests of drains. Other orders of drains and cancellations, also with a disk that hangs, were only read. Nothing was found.
