# W8: A host recovers from no pool at all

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

One case has no evidence left: etcd has lost the records of the host and of every old pool node, all of those nodes are down, and two or more new ones have been started. That is a new cluster in every respect that a host can see.

## What failed

The first fix was content with one node. Simulated runs that empty etcd while a host and a pool node lose their disks showed that the empty node, back first, then let the host pass for new.

## Attack

Not attacked yet.
