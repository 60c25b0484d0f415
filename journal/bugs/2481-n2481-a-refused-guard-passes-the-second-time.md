# N2481: QEMU refuses an incomplete copy only once

Left over from [N2480](2480-n2480-a-refused-copy-passes-its-guard.md), whose tester (a model) found it on real processes.

## How it showed

A manager other than libvirt migrated a guest to `tierswap-qemu`, with a swap disk whose copy was incomplete. It asked for no migration events. `cont` resumed the guest, whose reads of that disk then failed.
Release 0.3.0 does the same with no copy at all. Its manual allows a swap disk to migrate only under libvirt, but does not say what happens otherwise.

## Cause

Two checks missed it. The process that watches the arrival checks the copy at the event "active", which never came. It did see RESUME, but left an incomplete copy to QEMU by then.

QEMU 7.2 did refuse the guard, as its standard error showed. But without the capability `late-block-activate` it does so as the stream ends, where it only prints the reason and stays paused. The next `cont` succeeds. libvirt turns that capability on, so its own `cont` is the one that fails.

## Fix

At RESUME an incomplete copy counts too. QEMU is stopped at that event, before the guest runs, and is killed with the reason. Under libvirt the event does not come after a refusal, so its message is unchanged.

On paper: turning events on for every QEMU. A manager can turn them off again, and a copy can miss a write after "active".

## Test

`UnsavedCopy.test_a_guest_is_not_resumed_on_a_copy_that_has_missed_a_write` failed before the fix.

## Cost

Such a manager still sees the migration complete. If it ends the source before the target runs, the guest is gone, where it used to run on a disk whose reads fail.
