# N2005: A DIMM that is plugged in during a reload is refused

Found by an independent tester (a model) of guests, on real processes.

## How it showed

A hot-plug failed twice while the daemon was being reloaded. The guest carried on.

## Cause

The library asked once, although it allows the answer 5 s.

## Fix

It asks again within those 5 s.

## Test

`BriefObstacle.test_a_hot_plug_outlasts_a_daemon_that_hangs_up` failed before the fix.

## Cost

While the daemon is down, QEMU stands still for 5 s before the hot-plug fails. It still fails at once if the daemon ends between its answer and the DIMM's attach.
