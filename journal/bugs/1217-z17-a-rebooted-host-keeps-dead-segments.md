# Z17: A rebooted host keeps the pool space of its dead guests

Found by an independent tester (a model) of the ledger.

## How it showed

After a reboot, a memory VM used nothing, but the pool still held its 38.9 MiB after 40 s. The same followed a mere restart of the daemon, on a host that had ever rebooted.

## Cause

A host that may have moved deletes no segment until its first change, since guests that look dead may live on at the other machine. Every reboot set that flag, and nothing cleared it.

## Fix

The flag now ends with the first change, so a later restart spares nothing.

This is a fix in part. After a reboot, the segments still stay until the host's first change.

## Test

`SparedSegments.ARebootBeforeTheLastChangeSparesNone` fails without the fix. `ACloneWithACurrentCopyOfTheDiskKeepsThemThroughItsReboots` and `SoDoesOneWithTheSameHardwareId` guard the other side. `AnIdleHostFreesThemAfterAReboot` and `AnIdleHostFreesThemThoughItsHardwareIsUnknown` are expected to fail.

## Cost

None.

## What failed

For a while, a reboot did not set the flag if the disk was current and the last head named [the same hardware](1306-k6-a-replaced-clone-takes-the-host-back.md). That freed the space, and the tester's script passed.
But a virtual machine that is cloned with its UUID, its MAC addresses and a current disk looks the same. In the simulator, such a clone deleted every pool page of the original's paged guest before it had changed anything, which release 0.2.0 does not do. A loss is worse than dead space, so that part was undone. `SoDoesOneWithTheSameHardwareId` fails with it.

[Asking for a live daemon](1306-k6-a-replaced-clone-takes-the-host-back.md) would not settle it, since paged guests outlive their daemon.

## Left to try

Nothing that is safe. No evidence tells a reboot from such a clone.
