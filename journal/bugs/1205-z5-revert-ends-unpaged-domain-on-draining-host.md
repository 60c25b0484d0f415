# Z5: A revert ends an unpaged domain on a draining host

Found by an independent tester (a model).

## How it showed

A domain was unpaged, and its host drained. After 35 s its QEMU ended, and the next one was refused.

## Cause

`TransientVms::is_restart` counts its 30 s from the removal of the VM, and not from the end of QEMU.

## Open

The fix left to try: remember a released guest until its process has gone.

## Test

`DomainRestart.test_unpaged_on_a_draining_host` in `tests/hypervisors/domain_restart_test.py` is expected to fail. It passes with its trigger left out.
