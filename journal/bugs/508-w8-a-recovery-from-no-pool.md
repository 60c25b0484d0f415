# W8: A host recovers from no pool at all

Found by the outside review.

## How it showed

etcd is emptied while the pool nodes are down, and the host then loses its disk. It served at once. When the pool came back, every pool page was deleted, or after a second loss came back stale.

## Cause

Nothing but etcd told the host who the members are. No answer from no members passed for a majority, and for all nodes but one. So did no answer from the only member that an early backup lists.

## Fix

- A start and a recovery each need an answer from at least one node that is not catching up. A node that is merely connected no longer counts.
- A pool begins with two nodes or more, so a host that has heard of only one waits for another.
- A node counts as a member if any answer names it.
- A host lists the members that it knows in its own record in etcd. So a new node, which knows nobody, cannot speak for a pool that is down.
- While a known member has no link, a recovery takes no segment for gone, and still waits for its first catalog to be on two nodes.
- A cluster may have no pool, which looks the same in etcd. The host's config therefore says so: `has_pool`.

## Test

`ForgottenPool.*`. All five failed without the fix. The review's `recovery_without_a_pool.py` passes in both modes.

## Cost

A new host waits for the pool before it first serves. A hand-written config for a cluster without a pool needs `has_pool = false`. `DiskRecord` has one more field.

One case has no evidence within reach: etcd has lost the records of the host and of the pool, the two lowest-numbered members have both lost their disks, and the others are down. That is a new cluster in every respect that a host can see.

## What failed

The first fix was content with one node. Simulated runs that empty etcd while a host and a pool node lose their disks showed that the empty node, back first, then let the host pass for new.

## Attack

The review's mix of faults was run with no switch that masks a bug. It restores or empties etcd beside a lost or old host disk, one harmed pool disk, joins and drains. It keeps the VMs' records, and excuses refusals.
Before the changes below, it failed 1 of 1,200 seeds with three pool nodes or more, and 11 of 500 others that may begin with two.

- One seed was [N620](620-n620-a-drained-node-passes-for-a-member.md), and one [N621](621-n621-new-nodes-pass-for-the-pool.md). Both are fixed, so the case that was said to have no evidence left has some after all.
- In ten, a node waits for one that has left, which etcd has forgotten and only one peer remembers. That is meant, since one node is not believed, and the runbook has the operator repeat `pool rm`.
  With such an operator, 2 of 600 seeds showed [N625](625-n625-an-emptied-etcd-hides-a-drain.md), which is fixed.
- The records of the VMs still depended on etcd: [N624](624-n624-only-etcd-has-a-vms-record.md), which has since been fixed.

After the fixes, with that operator, 2,399 of 2,400 seeds passed. In the other, `pool rm` refused one node until a second was retired, and said so; the seed passes once the command is repeated.
This mix is not among the simulator's ordinary seeds yet.

Only read: a node's first complete answer counts although it loses its disk afterwards. That is sound, since the counter in that answer is kept too.
Not shown: a host whose config still has `has_pool = false` after a pool was added has none of this protection. Only the runbook says to remove the setting.

That has since been shown and fixed: [N844](844-n844-a-pool-that-the-config-denies.md).
