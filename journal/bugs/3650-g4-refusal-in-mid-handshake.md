# G4: A refused request crashes, freezes or strands QEMU

Found by an independent tester (a model), with QEMU 7.2 and 11.1.

## How it showed

A paged guest on shared RAM was asked for something that paged RAM must refuse. No fault was needed.

| Request | What happened |
|---|---|
| `vhost-user-rng-pci` | QEMU crashed, in both versions |
| `vhost-user-scsi-pci` | QEMU 11.1 waited for the back end with its global lock held |
| `vhost-user-blk-pci` | The plug succeeded. The guest could not be rid of the disk, could not migrate, and was lost by a save |
| `cpr-transfer` | QEMU 11.1 crashed |

## Cause

The refusal was a failed `sendmsg()`. By then QEMU has made the device and often shown it to the guest, and its ways back from there are hardly ever run. [C6](566-c6-vhost-user-scsi-ends-qemu.md) and [N654](654-n654-a-refused-disk-stops-the-guest.md) had each moved the failure to another message of the handshake, for one device and one version.

## Fix

`attach/hazards.cc` is the one table of what a paged QEMU must not have. The library looks for each row in the arguments of seven commands, in QMP and in HMP, before QEMU's handler runs. [The design](../3651-refusing-in-the-monitor.md) needs no function of QEMU's, so it also holds in a build without modules. The rule about a device's third ring is gone. The hooks of `sendmsg()`, `execvp()` and `ioctl()` stay as the last guard.

Reading QEMU for other ways to hand over the RAM gave rows that no list had: `cryptodev-vhost-user`, `passt` with `vhost-user=on`, and libblkio's drivers.

An independent tester (a model) then got `cpr-transfer` past the launcher with the long spelling of `-global`. That is fixed as [N3862](3860-n3860-n3861-n3862-three-gaps-in-the-fixes-of-migrations.md).

## Test

`hazards_test` asks one running Linux guest for each row in both monitors, and for every device of those families that its QEMU lists. Nothing in QEMU may have changed after any of them. It then checks the guest's words, saves it, restores it and migrates it. Without the fix, QEMU 7.2 aborts. It passes with 7.2, 10.0.13 and 11.1.4, and so does its test of Debian's `microvm` build, which has no modules.

## Cost

- HMP gives the refusal inside QEMU's complaint about an unknown name. QEMU 7.2 does not quote a migration's URI, so for `rdma:` only its log has the reason.
- A guest that an earlier release has started keeps its old library until it migrates or restarts.
