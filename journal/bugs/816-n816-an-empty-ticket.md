# N816: Commands send an empty ticket to a daemon that gives none

Found by an independent tester of an earlier fix.

## How it showed

`vm set` and `host drain` failed against a daemon from before [N851](851-n851-a-delayed-change-undoes-a-later-one.md), which knows no parameter `ticket`. A drain is what one does before an upgrade.
Every later daemon always gives a ticket, so a rolling restart of one build was not affected. The refusal changed nothing.

## Cause

The commands added the parameter whether or not they had got a value for it.

## Fix

They leave it out then.

## Test

`api_test.DelayedChanges.test_a_daemon_that_gives_no_ticket_is_sent_none` fails without the fix. It hides the ticket behind a proxy; no daemon of that earlier build was run.

## Cost

None. Against such a daemon a delayed change can still undo a later one, as it always could.

## What failed

Nothing.

## Attack

The change was read, and the tests of delayed changes were run. No earlier daemon was. Nothing was found.
