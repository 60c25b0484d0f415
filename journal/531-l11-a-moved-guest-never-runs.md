# L11: A paused domain is migrated, and can never run again

## How it showed

A paused domain with a swap disk was migrated with its disk, and the target's daemon restarted during the copy. `virsh migrate` succeeded and ended the source, but the target could never be resumed. The same happened to a paused domain whose copy was left out.

## Cause

The daemon kept the copy's progress only in memory, and QEMU does not repeat what was acknowledged. So the disk counted as incomplete for ever.
And the target checked the copy only when it resumed the guest, which libvirt does not do for a paused domain.

## Fix

Each part of the copy is recorded in a file beside the socket before it is acknowledged. If it cannot be, that write fails, and with it the migration.

`tierswap-qemu` gives an incoming guest with a swap disk a second monitor, on which a small process waits for the guest's state to begin to arrive. libvirt has copied the disk once by then.
If the disk is incomplete, that process kills the target, and libvirt keeps the source. QEMU does not wait for that process. If it got no processor for the whole migration, only the check at resuming would be left.

A second `virsh resume` was suspected of passing that check. There is no longer a paused target with an incomplete disk to resume. If there were, its disk would still answer every read with an error.

## Test

`libvirt_migration_test.PausedDomain`, which fails without the fix; and `NbdExportTest.ACopyGoesOnAfterARestart` and `APartOfACopyThatCannotBeRecordedFails`. The review's case passes.

## Cost

A small write to the runtime folder for each write of the first pass, and one process for the duration of that pass.
Without the copy, `virsh` now often reports only a broken stream, and the reason is in the target's log.

## What failed

Closing libvirt's monitor first, so that libvirt would end the target and quote its log, did not bring the reason to `virsh` any more often. libvirt drops it if it is still removing the domain.

## Attack

The review's case passes again. Run: a paused domain was migrated without its copy eight times, at full speed on a crowded machine, and stayed at the source each time. It was then moved with the copy, and resumed after a restart of the target's daemon.

**One case is open.** With the checking process stopped for the whole migration, a paused domain without its copy is still moved: `virsh` succeeds, ends the source, and the target can never be resumed. From reading, the same follows if that process is killed.
`libvirt_migration_test.StarvedCheck` shows it, in a test that is expected to fail. Its other test shows that a running domain is still refused then, as it is resumed.

No fix was built. One must make QEMU wait for the check, or fail without it. On paper: a device that cannot be migrated, which the check removes once the copy is whole, fails safely, but would then race with every good migration.
A seccomp notification on `accept` would need that process for QEMU's whole life. A hook of libvirt's, or a library in QEMU that checks the guard as the stream is accepted, is the next thing to try.
