# W9: An emptied pool node passes for a new one

Found by the outside review.

## How it showed

etcd was restored from before a pool node had joined, and that node lost its disk. It took itself for new, and so for complete. A recovery relied on it while its partner was down, and served stale pages.

## Cause

A blank disk and no record in etcd were taken for proof that the node had never run. Likewise, a node that caught up waited only for the members that etcd listed.

## Fix

A new node starts like one that has rebooted on a disk with no commits ([W5](505-w5-a-pool-disk-that-is-a-moment-old.md)): it is silent for a recovery until it has heard every member. A peer that remembers an earlier life says so, and the node catches up.
Peers also name the members that they know, and the node waits for those too. A list with no other member ends no such wait.

## Test

`PoolWitness.AnEmptiedNodeThatEtcdHasForgottenDoesNotPassForANewOne`, `NorIfOnlyItsPartnerHadEverHeardOfIt` and `AnEmptiedNodeWaitsForAMemberThatOnlyItsPeersRemember` fail without the fix. The review's `stale_after_etcd_restore.py joined` passes.

## Cost

A new node copies all catalogs. If it joins while a member is down, a host that loses its disk waits until that member is back or retired.

## What failed

On paper: asking only the peers that answer. The one that is down may be the only one that ever met the node.

## Attack

Run: the review's case, and joins beside restores and lost disks in the seeds that [W5](505-w5-a-pool-disk-that-is-a-moment-old.md#attack) describes. Read: members that only a peer names. Nothing was found.
