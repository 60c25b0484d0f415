# N942: A restarted host keeps its neighbour out of the pool

Found by the audit's scenario `uneven_hosts`.

## How it showed

An idle host with spare NVM had 14 MiB in a full pool, and its daemon was killed and started again. It took none of them back, and its neighbour had over a thousand writes refused although all would have fitted. That breaks P16.

## Cause

The fix for [N922](922-n922-a-copy-takes-pages-back.md) forbade taking pages back between any start and the first change, since the daemon might be running on a copy of its disk. That was recorded as a cost, but it is needless after a plain restart.

## Fix

The rollback marker names the file on which the last change was committed, by a hash of its device, inode and time of creation. A daemon that runs on that very file takes pages back, as its predecessor would have.
On any other file, after a reboot, or on a file system that does not say when a file was made or [on which disk](881-n881-a-clone-in-the-same-slot.md), it waits for its first change as before.

## Test

`UnevenHosts.ARestartedDaemonTakesPagesBackUnlessItRunsOnACopy` fails without the fix. `NvmFileTest.ACopyInItsPlaceHasAnotherIdentity` checks the hash.

## Cost

The rollback marker is 16 bytes longer. A daemon that takes over from a build before this one starts as after a reboot.
If a backup is copied over the file in place, or a snapshot of its device is put back, after pages were taken back, that disk is old. It always was so if the daemon had not restarted in between.

## What failed

On paper: keeping the hash in the journal, which would cover reboots too. A copy of a whole device has the same inodes and times, and after a reboot it can have the same device number, so N922 would return.

## Attack

With real processes, a host without clients was restarted beside a neighbour that filled the pool. On its own file it took pages back, and the neighbour had no write refused. On a copy of that file it took none, and the original kept every page.
On a clone of its device in the same slot it took pages back, and the original then lost pages. That is [N881](881-n881-a-clone-in-the-same-slot.md).
