# Z19: A refused DIMM keeps its quota for a minute

Found by an independent tester (a model).

## How it showed

A DIMM was refused for lack of DRAM, and its VM still had its quota 10 s later. The tester saw that last 61 s, and a `vm add` refused meanwhile.

## Cause

`LaunchServer::provide_plugged_ram` adds the VM before DRAM is checked. Its launcher is the living QEMU, so it is given a minute to start.

## Open

The fix left to try: check DRAM first, or give such a VM a deadline of seconds.

## Test

`LimitsOfADimm.test_a_refused_one_keeps_no_quota` in `tests/hypervisors/domain_limits_test.py` is expected to fail. It passes with its trigger left out.
