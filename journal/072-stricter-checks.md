# Checks that had grown lenient, and one that was missing

The independent check read our changes to tests, and found four excuses wider than their causes.

| Check | It allowed | Now |
|---|---|---|
| A halt after a disk was swapped during a start | Any halt, at any later time | One halt, with that message, before the cluster has healed |
| `bench`'s limit on local NVM | Anything: the size reported was at least what was used | Records and journal together, against the configured size |
| Removing VMs so that a pool can heal | Any ailment, if one node was over 85% | Only a drain or second copies, with every staying node over 85% |
| A refusal at the quota, after a bad sector | Any number | Each counts against the pages that the sector could hold |

None of them hid a fault: 9,000 seeds failed none of the four. "Local NVM is filling" could not move to the configured size,
since a full tier's share of that depends on the index. It has two figures of its own.

## Changing limits in the simulator

`vm set` had never been simulated. Adding it showed two faults.

**A guest passed its new resident limit again**, in one seed of 9,000. While a guest shrinks, a fault gets one frame for every two
given up. Between the last discard and the pager's hearing of it, the guest was within its limit and the pager thought it was not. Frames
that are leaving now count as gone for that rule. Our first two scripts for it passed without the fix; the gap is one turn of the
loop, and it took a slow daemon to put a fault there.

**A refused lower quota could come into force**, which we saw in writing the model, not in a seed. It reaches etcd first, and a host that then
loses its disk believes etcd, though the VM may have grown since. Journalling a lower quota first would cure that, but an acknowledged change
could then be undone by the same loss. We kept the order, and a recovery raises a quota to what the pages that it finds need.

## Overbooking the index

`overbook` had multiplied the quotas that a host's NVM may index, though compression does not shrink an index. With `overbook` at 1000,
an 8 MiB host refused writes at 102,592 pages, beside a pool that was 17% used. It now admits 200 MiB of quotas at any setting.
The index is budgeted by quota, so a VM that scatters a small quota over a vast size can still take more than its share.
