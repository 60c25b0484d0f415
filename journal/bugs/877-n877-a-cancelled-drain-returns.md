# N877: An old disk brings back a host's cancelled drain

Found by an independent tester of the operator's tools.

## How it showed

A host was drained, the drain was cancelled, and its disk went back to between the two. The host drained again, and refused every VM until the cancellation was repeated.

## Cause

The note in the data folder ([N974](974-n974-a-forgotten-drain-of-a-host.md)) won over etcd, because etcd's record could not tell a cancelled drain from one that it had forgotten.

## Fix

Each drain has a random id, which is in the note and in etcd. etcd also lists the ids of the last 64 drains that have ended, and a note with one of those counts for nothing. That also covers a note whose removal a power cut undoes.

## Test

`api_test.Drain.test_a_disk_from_before_a_cancellation_does_not_undo_it` fails without the fix. `test_nor_if_etcd_forgets_the_cancellation_while_the_host_is_down` shows what is left, and is expected to fail.

## Cost

Two fields in the host's record in etcd, under 2 KiB. Until etcd first answers, a host with such a note says that it drains.

## What failed

On paper, a count of cancellations: it starts again when etcd is emptied, and an old backup could then end a drain that is in force. Ids err only towards draining.
The drain still returns if etcd forgets the cancellation while the host is down, or if the disk is from more than 64 drains ago.
In the first case the disk and etcd are just as if the drain had never been cancelled, and then it must stay in force (N974). Only a record in the pool could tell the two apart, and none was built.

## Attack

On real processes, a cancelled drain stayed cancelled on an old disk. A second drain outlasted a restore of etcd from before it, the disk with the first drain's note, and an empty disk. The test fails with the former build. Nothing was found.
