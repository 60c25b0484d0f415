# N2081: `--preconfig` with a DIMM ends QEMU

Seen once by an independent tester (a model), and then reproduced.

## How it showed

A paged QEMU with `--preconfig`, `maxmem` and a DIMM on its command line ended at `x-exit-preconfig`: "QEMU has mapped 256 KiB that its options do not show".

## Cause

The library took each back end that was mapped after the main loop had begun for a hot-plugged one. With `--preconfig`, the main RAM comes that late.

## Fix

While RAM is still to come, a block of an expected size is not a hot-plugged one.

## Test

`preconfig_test` failed before the fix.

## Cost

None.
