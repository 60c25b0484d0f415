# Guarding the copy of a swap disk

## The problem

In [journal 230](230-live-migration.md), a guest with a swap disk moved if the operator deleted its migration blocker, added a VM on the target, edited the XML and gave `--copy-storage-all`.
Without that last option the migration succeeded too, and the guest read an empty disk as its memory. We had answered that with a warning in bold, and an exception to the promises.

Two things are needed. The target must never serve a page that was not copied. And it should fail the migration while the source can still carry on.

## Never serving a page that was not copied

`tierswap-qemu` sees `-incoming`, so it knows that the guest already has pages swapped out. It then ignores the VM that the XML names, which may be empty or stale, and has the host admit a new one.
The export's name in the XML carries the size and the quota for that. So the XML is now the same on every host, and the operator adds and edits nothing.

| The new disk could | Trouble |
|---|---|
| Start with every page lost, as after the loss of a host's disk (on paper) | QEMU reads the first sector as it sets up the device. That would count as the read of a lost page, and page an operator |
| Read missing pages from the source host (on paper) | Hosts do not call each other, and the source could not be retired until the last page had moved |
| **Refuse every read until each byte has been written or zeroed. Chosen** | The progress is kept only in memory, so a restart of the target's daemon during the first pass fails the migration |

The copy does cover every byte. Our export does not report holes, so QEMU takes the whole disk for data. Pages of zeros take no space and no quota.

## Failing in time

Read errors alone would leave the guest paused on the target, after the source had ended. But libvirt resumes the source if the target's `cont` fails, and at `cont` QEMU activates every block node.

| To make that fail | Trouble |
|---|---|
| Hook QEMU from the preloaded library (on paper) | A guest with a swap disk has no such library, and its seccomp filter would forbid passthrough |
| `dbus-vmstate`, whose helper can veto a load (on paper) | It needs a bus, and one more process for each guest |
| Hold QEMU's image lock on a small file until the copy is complete (on paper) | The lock would end with the daemon, unless QEMU inherited its descriptor. The error would speak only of a lock |
| **An empty qcow2 image that demands an unknown feature until the copy is complete. Chosen** | QEMU must have opened it before it is marked |

The daemon marks the image when the disk's first client connects, and the image comes first on the command line. The file is also the only state that a restart needs.
qcow2 lets an image name its unknown features, so the operator reads "Unsupported qcow2 feature(s): the tierswap swap disk was not copied".

## What we got wrong

With QEMU 10 the first version did not stop the guest, and only the read errors were left. That release activates a node without a device only if it was opened after the disks, which is too late for the image.
So a second node, at the end of the command line, now refers to the image.

## What is left

The blocker stays, and the operator still deletes it for a move. Without it `virsh save` would succeed, and the saved guest could never be restored. libvirt asks for blockers before it starts a copy, so the copy cannot lift it.
A paused domain is migrated without `cont`. If its disk was not copied, it can then never be resumed, although it reads nothing wrong.
[L11](bugs/531-l11-a-moved-guest-never-runs.md) has since mended that, and keeps the copy's progress in a file.

## Faults in each phase

`tests/libvirt_migration_test.py` relays the migration's stream, and so can hold it before the first byte, during the switch-over, and after the last byte but before the target's acknowledgement.
At each of those it kills the target's QEMU, and then both daemons. [The outcomes](../docs/libvirt.md#migration) are those of journal 230, which injected faults only while memory was being copied.
