# L11: A paused domain is migrated, and can never run again

Found by the outside review.

## How it showed

A paused domain with a swap disk was migrated with its disk, and the target's daemon restarted during the copy. `virsh migrate` succeeded and ended the source, but the target could never be resumed. The same happened to a paused domain whose copy was left out.

## Cause

The daemon kept the copy's progress only in memory, and QEMU does not repeat what was acknowledged. So the disk counted as incomplete for ever.
And the target checked the copy only when it resumed the guest, which libvirt does not do for a paused domain.

## Fix

Each part of the copy is recorded in a file beside the socket before it is acknowledged. If it cannot be, that write fails, and with it the migration.

`tierswap-qemu` gives an incoming guest with a swap disk a second monitor, on which a small process waits for the guest's state to begin to arrive. libvirt has copied the disk once by then.
If the disk is incomplete, that process kills the target, and libvirt keeps the source.

QEMU waits for that process. The monitor's socket is set up, with `O_ASYNC` and `F_SETSIG`, so that the kernel stops QEMU at each write to it, and the check lets it go on once it has read the event.
A pipe is set up in the same way to kill QEMU when the check ends, and only a check that has seen every disk complete undoes that. So a check that is starved delays the migration, and one that dies fails it.

A second `virsh resume` was suspected of passing that check. There is no longer a paused target with an incomplete disk to resume. If there were, its disk would still answer every read with an error.

## Test

`libvirt_migration_test.PausedDomain`, which fails without the fix; and `NbdExportTest.ACopyGoesOnAfterARestart` and `APartOfACopyThatCannotBeRecordedFails`. The review's case passes.

`libvirt_migration_test.StarvedCheck` stops the check, and then continues or kills it. Its paused domain is lost if QEMU does not wait.

## Cost

A small write to the runtime folder for each write of the first pass, and one process for the duration of that pass.
Without the copy, `virsh` now often reports only a broken stream, and the reason is in the target's log.
The target pauses for up to 10 ms about four times, before the guest's downtime, and keeps one more descriptor. A stop by an operator's SIGSTOP does not last until the check has ended. The check needs `/proc`.

## What failed

Closing libvirt's monitor first, so that libvirt would end the target and quote its log, did not bring the reason to `virsh` any more often. libvirt drops it if it is still removing the domain.

On paper: a device that cannot be migrated, which the check removes once the copy is whole, would race with every good migration. A seccomp notification on `accept` would need the check for QEMU's whole life.
A library in QEMU would have to be a second one, since the first forbids passthrough.

## Attack

The review's case passes again. Run: a paused domain was migrated without its copy eight times, at full speed on a crowded machine, and stayed at the source each time. It was then moved with the copy, and resumed after a restart of the target's daemon.

With the checking process stopped for the whole migration, a paused domain without its copy was still moved, and lost. That is why QEMU now waits for the check. That was attacked by reading: each order of an event, its stop and the check's SIGCONT, a check that dies at each step, and a reused process id. None lets the guest's state past an unread event. `StarvedCheck` and `PausedDomain` were run again on a crowded machine.
