# N2810: A copy misses a write after the migration's first check

Found by an independent tester (a model) of the fix for [N2481](2481-n2481-a-refused-guard-passes-the-second-time.md), on real processes.

## How it showed

A manager other than libvirt migrated a guest with a swap disk, and asked for the migration's events. While the memory was on its way, the target was cut off and refused a write of the disk's mirror. The manager ignored the mirror's error, and `cont` ran the guest on the incomplete copy.
libvirt cancels a migration whose mirror has failed, so it does not get that far.

## Cause

The fix for N2481 checks the copy at the event RESUME, but with events the watcher had left by then. It passed the copy at "active", left an incomplete one to QEMU at "completed", and then approved the migration. QEMU had used up its one refusal as the stream ended.

## Fix

The watcher does not leave while a copy is incomplete. So it sees RESUME, and kills QEMU there with the reason.

On paper: killing QEMU at "completed". Under libvirt that would replace QEMU's own refusal, which names the cause, with a lost connection.

## Test

`UnsavedCopy.test_nor_if_the_write_is_missed_while_its_memory_is_on_the_way` failed before the fix.
