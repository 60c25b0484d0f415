# W5: A pool disk that is a moment old is confirmed

Found by the outside review.

## How it showed

A pool node rebooted on a disk that lacked the newest catalog by a fraction of a second. Its peers confirmed the disk. When the host later lost its own while the partner was down, overwritten pages came back.

## Cause

A node tells its peers its commit counter up to 750 ms late, and took their silence about those commits for proof.

## Fix

A rebooted node no longer argues from the counter alone, but takes back what it may have lost. It copies the hosts' counters from each peer before it counts that peer's confirmation. Half of the members include one of any majority.
It takes every higher catalog from every peer, since a catalog's other copy is on just one. Until it has heard them all it is silent for a recovery, bars no peer that it has yet to hear, and finishes no drain.
A peer that is retired, or covered by a hand-over from before the reboot, need not be heard.

## Test

`PoolWitness.ANodeThatWentBackByAMomentTakesTheCatalogBackFromItsPartner`, `PoolWitness.ANodeThatRebootedCountsForARecoveryOnlyOnceItHasHeardEveryPartner` and `RebootedPoolNode.TakesBackAHostsCounterThatItsDiskLostAMomentBefore` fail without the fix.
The review's `recent_pool_rollback.py` passes.

On a later build the review's script saw no stale page either, but broke off in two of four runs. It copies the file of a running node. In the run that was examined, that copy was taken in the middle of a commit, and the node rightly refused to start from it.

## Cost

A reboot copies the catalogs that the node lacks, a bit for each page in the pool at most, and needs room for them. If a node reboots while another is down and not yet replaced as a partner, a host that loses its disk waits until that one is back or retired.
That was so in a pool of three already, and now is in any. The journal and the protocol have new fields.

## What failed

On paper: recording the counter with a third node before each catalog is acknowledged. That adds a sync to every overwrite, and is impossible while only two nodes are up.

## Attack

Run: the simulator now rolls a pool node's disk back by any amount, with or without a reboot, and seeds 1..1000 passed. The review's case passes. Two scripts found [N616](616-n616-a-full-node-stays-silent.md) and
[N617](617-n617-a-moment-old-disk-beside-an-empty-one.md), of which a part is still open. Read: a rebooted node copies the hosts' manifests with their counters.

Also run: the review's `mixed_faults.patch` with no mask, and with an operator who repeats `pool rm` after a restore. With at most one harmed pool disk, 200 seeds passed, and so did 200 with two and no restore. Without that operator,
the pools that never healed and whose logs were read waited for a node that had left, which only one peer remembered. With two harmed disks and a restore, 10 of 200 seeds were stale. One was [N613](613-n613-a-joint-loss-admitted-too-early.md).
In the other nine the two disks were the whole pool, or the majority that had the host's counter, so that [no evidence survived](504-w4-a-slightly-old-disk.md#what-no-fix-can-cover).
