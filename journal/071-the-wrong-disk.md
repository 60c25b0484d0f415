# A start on the wrong disk

## The problem

The independent check started a host for four seconds on an empty folder, as if its NVM were not mounted, while the pool was
down. The host served nothing and changed nothing in the pool. With the real disk back, all 512 pages were errors: the first
commit on the empty disk had moved the witness and etcd's mark past the real one.

## Options

| Option | Trouble |
|---|---|
| Condemn the former disk only at the first acknowledged write (on paper) | It is stale well before that. A recovery fences the pool and publishes a catalog, after which nodes drop segments that only the former disk points to. It would need a read-only mode with no fence, and so no proof that its catalog is the last |
| Refuse an empty folder unless an operator says so (on paper) | A host whose disk really is lost would no longer come back by itself |
| **Change nothing until a recovery is possible** | Helps only while etcd or the pool is away |
| **Have the units assert the mount** | Helps only under systemd |

We took the last two. A host first compares its disk with the witness or etcd's mark, which only reads. If the disk looks lost, it
waits until it can connect to all pool nodes but one, and only then starts as before. That needs no new argument for safety: to every
other party it is a daemon that was started later. It waits for nothing that the recovery would not wait for. The check's case now
gives 512 right pages. With the cluster up, a start on a bare folder still cost the local pages, until [099](099-a-missing-mount.md).

## A disk that is deleted under a daemon

The daemon went on acknowledging writes to the unlinked file. A look once a second would leave a second of such writes, so the link
count is also read after each sync, before the acknowledgement. That is one more system call for each commit; we did not measure it. A file
that was only moved keeps its data, so we do not compare paths.
