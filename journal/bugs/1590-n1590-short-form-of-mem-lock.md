# N1590: `-overcommit mem-lock` is not refused

Found by an independent tester (a model) of the pager.

## How it showed

QEMU takes that as `mem-lock=on`. `tierswap run` accepted it, and 105 MiB of the locked RAM were swapped out. No data was wrong.

## Cause

The reader of QEMU's options gave a first word without `=` to the option's implied key, even where it has none.

## Fix

Such a word is a switch that is on, for every option without an implied key.

## Test

`QemuCommand.RefusesLockedMemoryInEverySpelling`.

## Cost

None.
