# Y18: Just after a checkpoint, a reload with a wrong secret kills the running daemon

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

A host went idle within two commits of a checkpoint, and was reloaded with another secret. The old daemon was killed, and the new one then stopped on the secret.

## Cause

A reload leaves the last two commits unapplied, and those were the whole log. It took the missing check value for a match.

## Fix

It also looks for the value in those two commits, and is refused if it finds none.

## Test

`StoredIndexTest` follows a journal with each secret after every commit, through two checkpoints. Without the fix the wrong one passed after commits 1, 2, 49, 50 and 97. The tester's script now passes.

## Cost

A daemon that has yet to make its first commit on a disk cannot be reloaded. It serves nobody then.
