# C6: Plugging in vhost-user-scsi ends a paged QEMU

Found by the outside review.

## How it showed

A `vhost-user-scsi-pci` device was hot-plugged into a paged guest that had its driver. QEMU exited.

## Cause

The preload library refuses to send the RAM to a vhost-user back end. That happens only when the guest starts the device, and QEMU's SCSI adapter exits if it cannot start. Its disk and network devices carry on.

## Fix

The library also refuses the message with which a device announces its third ring. A SCSI adapter always sends that while it is plugged in, so `device_add` fails and the guest never sees it.
This relies on the order of QEMU's handshake, and was tried with QEMU 7.2 only. If that order changes, the RAM is still never sent.

## Test

`ram_layout_test.HotPlugTest`, which also plugs in a disk and a network back end. It fails without the fix. The review's case passes.

## Cost

Any other vhost-user device with three rings or more, except a disk, is now refused as it is plugged in too.

## What failed

Refusing the first ring (on paper). As far as we know QEMU, `netdev_add` repeats a failed handshake for ever, which would hang a guest that survives today.

## Attack

The review's case passes again. Run: a disk whose back end does not connect again. The fix made QEMU wait for it for ever, with the guest stopped. That is mended: [N654](654-n654-a-refused-disk-stops-the-guest.md).
