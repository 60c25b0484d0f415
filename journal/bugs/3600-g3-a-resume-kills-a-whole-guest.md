# G3: Its resume kills a guest that has every page

Found by an independent tester (a model), with command lines of Proxmox's kind. U7 and U8 are of the same kind, and were known.

## How it showed

| Id | Steps | Outcome |
|---|---|---|
| G3 | A guest arrives paused, gets `vm unpage`, and is resumed | Killed. With the daemon stopped, the resume hangs |
| G3 | The target's drive fails its reads for 2 s, early in a migration | The migration completes, and the resume kills the guest |
| U7 | The target loses its drive, early in a migration | The same, although the source had every page |
| U8 | A manager ignores a failed copy of a swap disk | The same |

## Cause

The check of an arrival acted only at QEMU's events. Proxmox turns those of migrations off, so the first one was RESUME. By then the source has ended, however long ago. The check also took a removed guard and a failed read for a loss.

## Fix

[The design](../3601-when-an-arrival-may-fail.md) has the rule for each manager.

- Outside libvirt the check asks QEMU how far it is: each second, and every 50 ms once a guard or the host shows trouble. While the stream runs, each answer brings a check. The first answer that says "completed" ends the check, whatever has happened.
- A drive that fails its reads answers `io`, and no longer `lost`. Where the source may already have sent its last byte, that holds the target until the drive reads again.
- `tierswap-qemu` took every manager but Proxmox for libvirt. Any other now gets events, and a target whose copy is incomplete ends before it says that it has loaded the guest.

## Test

`silent_arrival_test` has the first three rows, and `unsaved_copy_test.IgnoredByItsManager` the fourth. Each fails without the fix.

## Cost

Outside libvirt, QEMU stands still for one call to the daemon each second of a migration. If a read fails just as a write is read back, the migration waits 30 s.

## What is left

Without `return-path` a source ends on its own word. A drive that is lost after the last check, up to a second before the end, is then a lost drive like any other. A swap disk that misses a write in the last 50 ms still gets its guest killed at the resume, if its manager has turned events off and ignores the mirror's error.

By reading: no target can see that a mirror was given up at its source. A mirror that may unmap writes zeros everywhere first, and the copy then counts as complete. So only the manager can wait for the mirror, as libvirt does, and the manual allows such a migration only under libvirt.
