# W7: A replaced pool daemon still takes catalogs

Found by the outside review.

## How it showed

A pool node was started on another machine while its first daemon ran, cut off from etcd. The host went on putting catalogs on the first daemon and a partner. A later recovery heard the second daemon instead, and served stale pages.

## Cause

Only etcd told a daemon that it had been replaced. Peers never looked at a caller's incarnation.

## Fix

Every request and answer between pool nodes carries the sender's incarnation. A node journals the highest that it has heard of each peer, and rejects anything earlier (`pool/recovery/witnesses.h`). The second daemon's first request so fences the first, before it is
given the list of catalogs. A daemon that two peers refuse serves only reads until it reaches etcd, which stops it. A recovery counts an answer as silent if another node has heard a later incarnation.

## Test

The three tests of `ReplacedPoolNode` fail without the fix. The review's `replaced_pool_node.py` no longer fits: its host, which cannot reach etcd, knows only the first daemon and one other node, so the overwrites that it expects to succeed are refused.
A copy that allows refusals, and checks the acknowledged pages, saw no stale one: only overwrites of local pages were acknowledged.

## Cost

About 15 bytes in each message between pool nodes. A host that cannot reach etcd has one pool node fewer until it learns the new address.

## What failed

Nothing.

## Attack

Read only: puts in flight while the second daemon lists the catalogs, a first daemon that reaches a restored etcd, and a peer that lies. No stale page was found. Two holes were not shown. A peer that lies in its first refusal can raise a node's incarnation
to 2^30, and the node then ignores honest refusals, so after a restore and a lost disk it stays cut off. And a peer that the second daemon skipped as absent could, on returning, pair with the first.
That one has since been shown and fixed: [N722](722-n722-a-returning-peer-pairs-with-a-replaced-daemon.md).

The lying refusal has been shown and fixed too: [N843](843-n843-a-lie-makes-a-node-deaf.md).
