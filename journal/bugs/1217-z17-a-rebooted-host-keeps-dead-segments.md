# Z17: A rebooted host keeps the pool space of its dead guests

Found by an independent tester (a model) of the ledger.

## How it showed

After a reboot, a memory VM used nothing, but the pool still held its 38.9 MiB after 40 s. The same followed a mere restart of the daemon, on a host that had ever rebooted.

## Cause

A host that may have moved deletes no segment until its first change, since guests that look dead may live on at the other machine. Every reboot set that flag, and nothing cleared it.

## Fix

The flag now ends with the first change, so a later restart spares nothing.

This is a fix in part. After the reboot itself, the segments still stay until the host's first change, such as a guest's swap-out or a new VM.

## Test

`SparedSegments.ARebootBeforeTheLastChangeSparesNone` fails without the fix. `AnIdleHostFreesThemAfterAReboot` is expected to fail.

## Cost

None.

## What failed

On paper: setting the flag only for another machine id. A clone with a current copy of the disk looks exactly like a reboot, and would delete the pool pages of guests that still run on the original. [Asking for a live daemon](1306-k6-a-replaced-clone-takes-the-host-back.md) does not settle it, since paged guests outlive their daemon. Dead space costs less than lost pages.
