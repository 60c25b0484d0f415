# C6: Plugging in vhost-user-scsi ends a paged QEMU

## How it showed

A `vhost-user-scsi-pci` device was hot-plugged into a paged guest that had its driver. QEMU exited.

## Cause

The preload library refuses to send the RAM to a vhost-user back end. That happens only when the guest starts the device, and QEMU's SCSI adapter exits if it cannot start. Its disk and network devices carry on.

## Fix

Open. The device must be refused while it is plugged in, where an error is only an error. The library could fail the first message that carries a descriptor, `SET_VRING_CALL`, which no guest can imitate.
But as far as we know QEMU, `netdev_add` repeats a failed vhost-user handshake for ever, so that would hang a guest that survives today. The messages do not say which kind of device sends them. Nothing was built.
Try that refusal against a real network back end first, or refuse `device_add` itself on the monitor's socket.

## Test

`ram_layout_test.HotPlugTest`, which is expected to fail.

## Cost

None yet.

## Attack

Not attacked yet.
