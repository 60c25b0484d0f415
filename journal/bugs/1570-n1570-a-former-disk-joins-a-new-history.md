# N1570: A confirmed disk of the former history joins a new one

Found by a developer (a model), while fixing X27.

## How it showed

Two members were emptied and began anew while the third was stopped. That one then started on its own disk, which its marker confirmed. On 0.2.0 it did not answer in 120 s.

## Cause

A new history has the same ids as the former one, so nobody denied the member. Raft never replaces entries that a member has committed.

## Fix

A new history begins at a far higher term. A member that finds another more than 1,000 terms ahead catches up, although its disk is confirmed.

## Test

`founding_test.Founding.test_a_confirmed_disk_of_the_former_history_does_not_serve_in_the_new_one` fails on 0.2.0.

## Cost

One more request to each running member at a start. The check is made only at a start, so a member that ran on while it was cut off from the founders must be restarted.

## What failed

Nothing.
