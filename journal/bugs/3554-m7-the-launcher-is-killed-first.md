# M7: Linux kills `tierswap run` first, and QEMU ends with it

Found by an independent tester (a model), on a machine that ran out of memory.

## Cause

Only the process that attaches got an `oom_score_adj` of -800. Its launcher kept 0, held about 23 MiB, and has the kernel signal QEMU when it dies.

## Fix

The daemon shields a launcher when that asks for a paged guest's VM. It costs nothing. A launcher that was started before the upgrade keeps its score.

## Test

`tests.kernels.shortage.RunningOut.test_a_program_that_outgrows_the_machine_is_the_only_victim`, which also shows that N2660 costs only that program.
