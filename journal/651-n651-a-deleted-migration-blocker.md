# N651: A QEMU whose blocker is deleted migrates without its swap disk

## How it showed

An outside review suspected it. A target that was started by hand, with the options of another swap disk and `-incoming`, was given that disk. Nothing else stood between the guest and reading it as its memory.

## Cause

Only the source refused such a migration, through a node that one monitor command deletes. The guard on the target exists only under `tierswap-qemu`.

## Fix

The daemon refuses a disk without a guard to a hypervisor that has `-incoming` on its command line, so the target does not start. It cannot tell if `/proc` hides that process, or if the target is given only the URI.

## Test

`migration_test.SwapDiskMigrationTest.test_no_target_takes_it_even_if_its_blocker_is_deleted`. It fails without the fix.

## Cost

A guest that was saved by hand, with its blocker deleted, cannot be restored with its swap disk either.

## Attack

Only read. `-incoming defer` is seen too, and a target that libvirt started has its guard when it connects again. Nothing was found beyond the two limits above. A daemon that cannot see the process at all now refuses it: [N652](652-n652-a-daemon-in-its-own-pid-namespace.md).
