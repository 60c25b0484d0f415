# L23: An etcd member votes from a disk that is 50 ms old

Found by the outside review.

## How it showed

A member was killed together with its supervisor, and came back on a copy of its disk from just before an acknowledged write. It formed a quorum with a lagging member, and the write was gone.

## Cause

The supervisor follows etcd's log every 50 ms. A disk that had reached the marker passed for current, although the marker itself could be behind.

## Fix

A marker now says whether it was written while etcd was stopped. The supervisor writes such a one after etcd has exited, and a start takes that flag away before etcd runs. Any other marker can show that a disk is old, but not that it is current, so the member catches up as after a reboot.

## Test

`etcd_member_test.KilledSupervisor`, which stops the supervisor so that it is no race. Without the fix a read returned the old value. The review's script `member_marker_lags` no longer sees the bug.

## Cost

A member whose supervisor was killed needs the others before it votes again, as after a reboot. Killing only etcd, or stopping the service, costs nothing new.

## What failed

Nothing.

## Attack

Read only: a kill before and after each write of the marker, signals to the supervisor, a supervisor that fails to start, and a folder that is replaced while it runs. No break was found.

Read, not shown: if the supervisor cannot open the newest file of etcd's log when etcd exits, its final marker lags. A stranger could take all its descriptors; that is mended under [S1](551-s1-a-line-that-never-ends.md).
