# N970: Pages on pool nodes that their host has not heard of are reported lost

Found by an independent tester of the core.

## How it showed

A host was cut off from etcd, and its guest only read. Two pool nodes joined and an old one was drained, so both copies of some pages lay on the new nodes. Their reads waited for etcd (P18).
When etcd was then restored from before the join, they became errors, although every pool node ran (P14, P73).

## Cause

Pool nodes named their members only in the answer to a commit, and this host made none. Before it called a page lost, `PoolReader::is_gone` read the list of members again, but from etcd alone.

## Fix

- A page is lost only after every node has been asked for its members, later than it denied having the page, and none has named a new one. A node gives a copy only to a member that it knows.
- Whenever its regular reading of etcd fails, a shard asks the nodes instead. So it also finds the new nodes if a drained one has been stopped and never denies anything.

The other places that count members already ask the nodes too: the check of a disk at a start, a recovery, and the majorities for commits and manifests.

## Test

`UnknownMembers.*`. The first two tests wait for ever without the fix. The third gets an error without its first part. The tester's three scenes pass.

## Cost

While etcd is out of reach, each shard sends each pool node one more request every five seconds or so. A verdict of "lost" takes one more round trip, which all waiting reads share.
It waits for a member that only a pool node remembers, until that member answers or is retired.

## What failed

A host that reaches neither etcd nor any node that it knows cannot hear of new ones. Its reads wait.

## Attack

The tester's scenes were run again with real processes, and no read was an error. Read: a node that falls silent after its denial only delays the verdict. No new variant was run, and nothing was found.
