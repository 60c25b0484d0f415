# Z19: A refused DIMM keeps its quota for a minute

Found by an independent tester (a model).

## How it showed

A DIMM was refused for lack of DRAM, and its VM still had its quota 10 s later. The tester saw that last 61 s, and a `vm add` refused meanwhile.

## Cause

`LaunchServer::provide_plugged_ram` adds the VM before DRAM is checked. Its launcher is the living QEMU, so it is given a minute to start.

## Fix

A memory socket reports that it has refused a guest, and the host then removes that transient VM at its next look. A DIMM that never attaches, as when QEMU has stopped waiting, keeps its VM for 10 s instead of 60.

## Test

`LimitsOfADimm.test_a_refused_one_keeps_no_quota` was the expected failure.

## Cost

None.
