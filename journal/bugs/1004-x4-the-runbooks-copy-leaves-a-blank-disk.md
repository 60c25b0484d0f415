# X4: The runbook's copy leaves a blank disk when it is pasted twice, or lacks ddrescue

Found by an independent tester (a model) of reloads and the runbook.

## How it showed

The lines ended with success, and left an `nvm0` without blocks. The host took it for a new disk. All 1,024 pages were errors, and after one write they were errors on the original too.

## Cause

The lines were not chained. With a finished map, ddrescue made an empty file, `truncate` padded it, and `mv` put it over the good copy. The daemon counted any file without blocks as new.

## Fix

The lines are one chain. They do nothing unless ddrescue runs and the new disk has no `nvm0`, and they start with a fresh map. A file is new only if `nvm0.blank` lies beside it.

The other blocks had like mistakes. The one that clears a swap disk succeeded without `nbdcopy`, and would clear a disk that was in use again. It is now a chain that first asks the host. The two that retire a node ended in a line with `--force`, which is now in the text. Adding a node twice was already refused.

## Test

`tests/operations/runbook_test.py` pastes these blocks from the page into a shell: twice, interrupted, and without each tool. It fails with the former page and daemon. The tester's script now passes.

## Cost

Whoever makes a sparse NVM file beforehand must also create `nvm0.blank`. Clearing a swap disk needs `jq`.
