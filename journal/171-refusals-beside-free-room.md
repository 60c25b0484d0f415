# Refusals beside free room

All figures are from simulation.

## The problem

Of seeds 1 to 20,000, seven failed: six with "refused without cause", all in overbooked clusters, and one because etcd kept a key of a retired host.
To see more of them, a scratch build forced every seed to have two hosts, overbooking and incompressible pages that fill each quota. We call those the hard seeds.
Our first guess was that the checker's 85% line was too tight for such small tiers. That was wrong: it was the cause of none of the failures, and it stays.

| Seeds | Cause | Remedy |
|---|---|---|
| 1941, 13853 | A pool node's journal grows as the node fills, here by 5% of the disk, but reservations are made on an empty node. A host that filled its reservation in one burst thus used up the compaction reserve. A quarter of the pool was padding, and no compaction had room to run. Hosts should pause uploads before that, but the figure they go by counted reserved space that no longer existed, and ignored uploads in flight | The node reports only room that exists. The host subtracts its uploads in flight, and those that only the partner has answered |
| 11528 | An upload hung on a dead node for its 10 s timeout, and made its healthy partner look late. Every later attempt went to a full node instead | After a refusal, nodes without room rank below late ones |
| Hard seed 1050 | An idle host had 45% garbage in the pool, and last heard of the pool's room 5 s before another host filled it. It would have asked again after 10 s | A host asks every second where it stores data and less than 8 GiB is free |
| 8738 | `host rm` wrote a tombstone for each VM and then erased them all. One write timed out, and took effect after the erasure | It writes none |
| 1670, 2145, 5262 | A node was replaced by force. While the pool had an extra node, reservations were spread over all of them, and a host that overbooks filled the rest. The node that left took its share of the reservations with it | The checker was wrong; see below |

## What failed

For the first row we began by making the node's ceiling bind reservations too. That mended the seeds, but two tests of `Grants` failed, rightly: another owner's compactions or
catalogs may use the whole reserve, and the ceiling would then have charged that to the reservation. On paper we also tried to promise less, by the journal's future growth. That depends on the size of
segments, and the worst case would cost 5% of every real node.

## The checker

It held that a host which does not overbook may never refuse while all pool nodes serve. After a forced removal that cannot be kept, since the other host's pages cannot be evicted; `pool rm` refuses such a drain without `--force`.
Now, only if a node has left, the checker adds up what the nodes can grant and what overbooking hosts really store there. If the reservations do not fit the rest, the host is held to the rule for hosts that overbook: its tiers must be 85% full.

## What is left

Before these changes, 3 of 600 hard seeds failed. After them, 4 of 5,000 did. We read only their final state:

- Three followed damage to pool disks. Two of those ended with segments that no node could mend, which cannot be compacted; one of the two kept a single copy.
- In one, a host that overbooks was refused at 83%. The other host had stored more than its share on two nodes, while its unused shares on the other two stayed held back.
