# N651: A QEMU whose blocker is deleted migrates without its swap disk

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. A target that was started by hand, with the options of another swap disk and `-incoming`, was given that disk. Nothing else stood between the guest and reading it as its memory.

## Cause

Only the source refused such a migration, through a node that one monitor command deletes. The guard on the target exists only under `tierswap-qemu`.

## Fix

The daemon refuses a disk without a guard to any client that has `-incoming` on its command line, so the target does not start. That includes a QEMU that is given only the URI, whose source has no blocker at all. The daemon cannot tell if `/proc` hides that process from it, as `hidepid` does unless it runs as root.

## Test

`migration_test.SwapDiskMigrationTest.test_no_target_takes_it_even_if_its_blocker_is_deleted` and `test_no_target_takes_it_by_its_uri_alone`. They fail without the fix.

## Cost

A guest that was saved by hand, with its blocker deleted, cannot be restored with its swap disk either. Nor can a guest migrate to a second QEMU on the same host that shares its URI.

## Attack

Only read. `-incoming defer` is seen too, and a target that libvirt started has its guard when it connects again. A target that was given only the URI was let in. That is mended. A second reading found no spelling of the option that gets past. But a QEMU that once migrated in keeps `-incoming` on its command line, so it is refused a disk that is plugged in later; that was not run. A daemon that cannot see the process at all now refuses it: [N652](652-n652-a-daemon-in-its-own-pid-namespace.md).
