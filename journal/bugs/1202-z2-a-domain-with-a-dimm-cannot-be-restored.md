# Z2: A domain with its own VM and a plugged DIMM cannot be restored

Found by an independent tester (a model).

## How it showed

A domain had a VM of 64 MiB, and a DIMM of 32 MiB was plugged in. Its next QEMU was refused: "a guest of 96 MiB does not fit VM web of 64 MiB".

## Cause

libvirt puts the DIMM on the next QEMU's command line. `LaunchServer::provide_ram` hands out the operator's VM whatever its size.

## Open

The fix left to try: give the excess a transient VM, as at the hot-plug.

## Test

`DomainRestart.test_with_a_dimm_and_a_vm_of_its_own` in `tests/hypervisors/domain_restart_test.py` is expected to fail. It passes with its trigger left out.
