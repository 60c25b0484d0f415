# N1951: A restart hides that a migration's target has lost pages

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

The target's drive was zeroed during a migration. Its daemon mended the journal within a minute, and was then restarted. The migration succeeded, and pages were unreadable (3 runs of 3).

## Cause

Only the running daemon knew of the loss. The process that watches the arrival asked it every second, but read no answer until the end.

## Fix

That process reads each answer, and fails the migration after any loss.

## Test

`RestartedTarget.test_a_loss_is_not_forgotten` failed before the fix.

## A check that stands still

A second tester (a model) suspected that the loss is still forgotten if that process is stopped meanwhile, and it was. The daemon now looks at its disk each second for as long as a guest is on its way, and writes a loss into the guards, as a recovery does. `test_nor_if_the_check_stands_still_meanwhile` fails without that. It costs a second look at the disk each second of a migration.

A third tester (a model) showed that this did not reach a swap disk whose copy was under way. The mark only removed the file of progress, which suits a daemon that has not opened its VMs, and the running one wrote it all back within two writes. The copy now takes the file's absence for the loss, and forgets what it had counted. `NbdExportTest.ACopyThatIsMarkedLostMidwayIsNotCompletedByItsRest` failed before. A new state of the guard was the other option; but a lost guard lets reads through, which an incomplete copy must not. It costs one more system call for each write of a copy.

## Cost

A drive that reads as blank for a moment now fails a migration, and its guest stays on the source.
