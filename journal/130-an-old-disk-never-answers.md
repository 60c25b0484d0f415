# A host checks its disk against etcd and a majority of the pool before it serves

## The problem

An outside check of 80f2025 made a host serve stale pages in three ways, and made a healthy host wait for no good reason.

| Case | What happened |
|---|---|
| The data folder and the runtime folder were restored together, without a reboot | The witness went back with the disk and vouched for it. The host served at once, and noticed only when it next wrote to etcd |
| The same while etcd was down | It served stale pages for the whole outage |
| The host rebooted on a disk from within an outage of etcd | etcd's mark was as old as the disk. The pool had been up throughout, but nobody had told it anything |
| The host rebooted on its current disk while 2 of 8 pool nodes were down | It served nothing, because it waited to fence all nodes but one |

## The witness

| Option | Trouble |
|---|---|
| Believe the witness only if its folder is a tmpfs (on paper) | A restart that is cut off from everything could not serve anywhere else, and a copy of `/run` can be restored too |
| Check the file's inode and change time (on paper) | A snapshot of the block device restores both |
| The kernel's key ring (on paper) | A system call for each commit, and containers often forbid it |
| **Keep the mark in shared memory, and only its name in the runtime folder. Chosen** | Notes of deleted clusters stay behind, so a later start removes those that nothing names |

A restored folder now names the same note, which still has the latest mark. A restart also asks etcd and the pool before it serves, but waits
at most 300 ms for them, because the witness is exact.

Our first version left a node's earlier note behind when its runtime folder was cleared. A review then restored the folder from before that, and the orphaned note confirmed an old disk. A new note now replaces every earlier one of the same file.

## After a reboot

A host now records its mark on every pool node that it reaches, every 750 ms in which the mark has changed, as it does in etcd. After a reboot it needs the
answers of etcd and of a majority of the nodes. The question changes nothing anywhere, so a start on the wrong disk does no harm while it waits.
If they stay away, `tierswap host trust-disk` lets an operator vouch for the disk.

Half of the nodes would be enough to meet any majority. We ask for a majority all the same: in a pool of two, the host may have reached only the other node.

The members can change while a host is down, and then a majority of the new members may never have heard from it. So a node copies the marks of each peer when they first meet,
and again when that peer starts to drain.

## Why a majority is enough to fence

The old rule, all nodes but one, left an earlier daemon on a copy of the disk no two nodes to write a catalog to. With a majority it may still reach two. It could then
empty a segment and delete it, while its successor still points into it.

| Option | Trouble |
|---|---|
| Serve at once, and fence the rest in the background (on paper) | The deletion is the earlier daemon's act. Nothing that the successor does later prevents it |
| A lease from etcd (on paper) | It needs bounds on clocks and pauses, which we assume nowhere else |
| **Delete a segment only after the commit that emptied it is recorded, in etcd or on a majority. Chosen** | One more round trip before space comes back. With etcd down and only a minority of the pool in reach, none comes back |

A successor takes its incarnation in etcd and fences a majority. If it started first, the recording fails. If it starts later, it sees the mark, and either
has that commit or knows that its disk is old. This also replaced a special check for pools of two.

## A wrong guess

We first meant to compare the pool's marks only while fencing, which needs no extra connections. But by then the host has taken a new incarnation. If the operator had merely
mounted the wrong disk, the right one would have become an old one while the host was still waiting.
