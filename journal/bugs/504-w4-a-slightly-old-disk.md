# W4: A host reboots on a slightly old disk

Found by the outside review.

## How it showed

A host acknowledged writes, and rebooted on a copy of its disk from a fraction of a second before. It served the older contents, with no error.
It did the same with a copy that was 10 s old, from a time when it reached neither etcd nor the pool.

## Cause

A reboot erases the rollback marker, and other nodes heard of the commit counter only every 750 ms, or not at all.

## Fix

- A swap disk's write or free is acknowledged only once its commit is *recorded*: on a majority of the pool, or in etcd while no majority is in reach. Adding, changing and removing a VM wait for the same.
- A refused write must have changed nothing, so the host finds out beforehand. Unless a recording succeeded within 20 ms of the write's arrival, it makes one first, and refuses the write if none succeeds in time. A write that is committed waits for as long as it takes.
- A read waits for a change that is committed but not recorded. Otherwise a client could read contents that an old disk then takes back. A free of such a page waits too, although the page may be zeros already.
  A restart needs no other node, so the list of those changes is kept in the rollback marker. It holds 254; beyond that, a restarted host holds back all reads of swap disks until it has recorded its counter.
- What only etcd has is sent to each pool node the moment that it answers again. The pool nodes also copy it from etcd, in case the host stays cut off or is down: every second, plus 20 ms for each disk in the cluster.

Memory guests pay none of this; [601](601-n601-a-guest-reads-pages-that-are-not-its-own.md) says why they need not.

## Test

`lab/sim/run/old_disk_test.cc` has the suites `OldDisk` and `OldDiskAfterAnOutage`, and `tests/host_start_test.py` has `RecentDiskTest`, with both of the review's cases. They fail without the fix.
The simulator's seeds now roll a host's disk back by any amount, with or without a reboot.
The review's `unseen_rollback.py recent` passes, with errors for the local pages, and `unseen_rollback.py outage` passes because the writes are refused.

## Cost

- A swap disk's write takes a round trip and a pool node's commit longer. After 20 ms without writes it takes two.
- While half of the pool is out of reach, or in a cluster without a pool, each batch of writes costs a read and a write in etcd. Many busy hosts in such an outage load etcd heavily.
- A host that reaches neither refuses every change to a swap disk. Changes that were in flight at that moment, and reads of their pages, wait until either is back.
- `DiskRecord` has two more fields, and the rollback marker takes 8 KiB instead of 4.

## What no fix can cover

Take two runs. In one, a host acknowledges a write, with a record on some set of other disks. In the other, it loses power just before that write. Now let the host's disk and all of those disks go back to before the write.
Every surviving byte is the same in both runs. In the second run the host must serve the earlier contents, since they are current, so it also does in the first.
The set is etcd alone while the pool is out of reach, and a majority of the pool otherwise, which is two disks in a pool of three. Only refusing writes without the pool, or waiting for more nodes, would make it larger.

## What failed

Nothing was built and given up. Recording a counter before its commit would spare reads their wait, but a crash in between would make the current disk look old, and cost every local page.

## Attack

Run: an etcd restore together with a lost pool disk, while the only other node that knew of a write was down. The host waited, and then found its disk old. The review's two cases were run again.
The fix of L4 had opened a way round this one, which is closed ([N631](631-n631-an-unheard-run-hides-a-write.md)).

Only read, and nothing found: every path by which a swap disk's client reads, frees or writes zeros; a restart and a reboot between a commit and its recording; moves that are not recorded, whose sources are kept until they are.

The simulator can play the case that no fix can cover. In a pool of two, one seed put back both pool disks and the host's, milliseconds after a write and before etcd had heard of it, and the page was stale.
Another seems to do the same to the removal of a VM.
