# N654: A refused vhost-user disk stops a paged guest

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [C6](566-c6-vhost-user-scsi-ends-qemu.md), whose fix caused it. A `vhost-user-blk-pci` device with four queues was hot-plugged, on a socket where QEMU listens. `device_add` never returned, and the guest stood still. Before that fix, the disk only failed to start.

## Cause

That fix refused every device's third ring. After a failed handshake, QEMU's disk waits in the main loop until the back end connects again, which it may never do.

## Fix

The rings of a device that has agreed to read its configuration from the back end are let through. A disk does that, and a SCSI adapter does not. The disk then fails to start, since the RAM is still never sent. This too was tried with QEMU 7.2 only.

## Test

`ram_layout_test.VanishingBackEndTest`. It fails without the fix.

## Cost

Such a disk is refused only when the guest starts it.

## Attack

Its test was run again, and the rest was read. If a disk's handshake breaks before it reads its configuration, the exemption stays until the next device agrees on protocol features. A SCSI adapter whose back end has none would then get past. That was not shown.
