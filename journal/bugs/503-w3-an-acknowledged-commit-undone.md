# W3: An acknowledged commit is undone

Found by the outside review.

## How it showed

A host acknowledged a write of 16 pages and lost power at once. One bit of one record was wrong at the next start, and all 16 pages went back to older contents, with no error.
In a second case both copies of the newest frames were overwritten, and the node started without those commits. Pool nodes have the same journal.

## Cause

A commit was acknowledged after one sync, and sealed up to 0.1 s later. In between, nothing on the disk told damage to it from a tear, and a torn commit must be dropped.
[142](../142-bad-data-in-the-last-commit.md) had declined the exact fix for speed.

## Fix

The journal seals every commit with a second sync, and only then applies and acknowledges it. A start that keeps an unsealed commit seals it before anything reads it.
So a sealed commit is never dropped, and damage to its frames stops the start. An unsealed commit was seen by nobody, and is dropped if its data is wrong or unreadable.

That also ends the doubt of [215](../215-a-write-in-doubt.md) about new contents: a write that was torn over an unreadable sector now leaves its page as it was, at once. Fallbacks remain for moves.

Syncing the data before the frames, as 142 considered, costs the same, but mends only the first case.

## Test

In `src/journal/damage_test.cc`: `BadDataInACommitThatWasJustAcknowledgedDoesNotUndoIt`, `LosingBothCopiesOfACommitThatWasJustAcknowledgedIsRefused` and `ACommitThatAStartHasKeptIsNotUndoneLater`.
On real processes: `BadBlocks.test_one_bad_bit_after_a_power_loss_does_not_undo_the_last_commit`. All fail without the fix.
The simulator has a new fault, `damage_last_commit`, for hosts and pool nodes, and its other faults no longer wait for a seal.
The review's `last_commit_undone.py` passes: one page is an error, and 15 are current.

## Cost

Two syncs for each commit instead of one, on hosts and pool nodes, so a lone swap-out takes about twice as long on the disk. Each commit also writes three sectors of superblock, which a busy node wrote at most every 50 ms before.
The superblock loses its field `commit_in_doubt`.

## What failed

Nothing.

## Attack

Only read, and nothing found: a crash before, between and after the two syncs; a seal that reaches one or two of its three copies; a start that keeps an unsealed commit; a rollback marker that is one commit behind.
The seeds, with `damage_last_commit`, and the review's script were run again.
