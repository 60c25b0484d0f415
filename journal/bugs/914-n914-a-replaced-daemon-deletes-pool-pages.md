# N914: A replaced daemon deletes pool pages that its successor needs

Found by the simulator's random seeds.

## How it showed

In one of 750 seeds with `--mixed`. A host was started anew on a copy of its disk, and fenced three of five pool nodes. etcd was restored, and the first daemon woke where it reached only etcd and the other two nodes.
It deleted segments there, and the second daemon lost pages that no guest had changed.

## Cause

A host deletes a segment once its commit is recorded, which shows that it has no successor. Without a majority of the pool, etcd alone recorded it, and etcd had forgotten the successor.
That is [N920](920-n920-etcd-forgets-a-hosts-second-daemon.md), but a deletion can wait where a write cannot.

## Fix

A host deletes a segment, or refills its gaps, only once a majority of the pool has recorded the commit. One of those nodes is among any majority that a successor has fenced.

## Test

`TwoDaemons.TheFirstDeletesNoPoolPageThoughEtcdHasForgottenTheSecond` fails without the fix. The seed passes with it. `TwoDaemons.NorDoesItRefillTheirGaps` loses a page without the same guard on refills.

## Cost

While a host reaches two pool nodes but no majority, which takes a pool of four or more, it gets no dead pool space back. If those nodes fill up, its writes are refused sooner.

## What failed

At first this refused writes in one of 300 seeds with `--mixed`. A pool node had moved to another address, and an open call to the old one kept the host from recording commits there for 30 s. etcd had hidden that.
The host now ends such calls, and `MovedPoolNode.RecordsTheHostsCommitsAtOnce` fails without that.

One more seed of that build, 37002525 with `--mixed`, lost a pool page after a second daemon, restores of etcd and old disks on the host and two pool nodes. That was another bug, [N764](764-n764-a-marker-confirms-another-disk.md).

## Attack

Run on real processes, with etcd up: a VM of 40 MiB was overwritten again and again, on pool nodes of 128 MiB. With one of three nodes down, or two of five, 500 MiB were taken and the pool's use did not grow.
With two of four down, or three of five, the cost above showed in three of three runs: both nodes were full after about 65 MiB, and writes within the quota were refused until a third node returned. In the pool of four, the former build took all 500 MiB.
No page was lost. The replaced daemon and the refill were only read.
