# N924: Two emptied pool nodes admit no joint loss if etcd hides one from the other

Found by a developer who ran fresh seeds.

## How it showed

`tierswap sim --seeds 190 --mixed` ended with "lost data: vm0 page 192 had a surviving copy". A trace of that run shows these steps, in a pool of five:

1. Host 0 puts its catalogs 3 to 5 on pool nodes 0 and 2. The last lists the page, whose two copies are on nodes 3 and 4. The other nodes have only catalog 2, which lists no page.
2. Nodes 0 and 2 are started on other machines, and lose those catalogs with their disks. The host loses its disk too, and etcd is restored several times.
3. Node 0 begins to catch up with a list of members that lacks node 2. Node 2 then asks it for its catalogs, is told of no joint loss, and has "caught up". Node 0 later hears node 2, which looks whole by then.
4. The host takes catalog 2 for the newest, and serves without its pool pages. It should have waited for an operator, as after any loss of two pool disks and its own.

The host was also started on a copy of its disk. That plays no part: a script with four pool nodes, three lost disks, one restore of etcd and no second daemon shows the bug too.
There the older catalog lists a page that was overwritten since, and the host **serves its stale contents**.

## Cause

A node that has lost its disk keeps a set of the members that it has yet to hear. It fills that set from the members that it knows, and adds to it only between two rounds of asking.
Two places took a node that was not in the set for one that had been heard. But a node is also missing from it if a restored etcd has hidden that node, or if it was learnt of during the present round.

- `CatchUp::list_catalogs` admits a joint loss only if the caller is in the set. So it answered the hidden partner as if the two had not both lost data.
- `CatalogRepair` replaces an absent partner only if that is not in the set. So a node that had just learnt of its partner could hand over catalogs that it no longer had, and record that nothing shared with that partner was at risk. The two then admit no joint loss either.

Either way neither node raises `complete_since`, and a recovery has no reason to doubt the highest catalog that survives. A third record does not help: it only shows that the two disks are old, and leaves the rest to that admission.

The first is proved by the trace. The second showed in the same seed and in the script once the first was mended, and the script fails with either left in.
It is inferred, from the code, that etcd's restore is why node 0 lacked node 2 in the seed (the trace shows only its list; the script does it with a restore), and that the recovered host goes on to delete the surviving copies.

## Fix

A node that is catching up counts a node that it has not yet taken into that set as unheard. It does not replace such a node. If that node has lost data too and asks for its catalogs, it is refused, and asks again.
The two then admit the joint loss, and the host waits for an operator.

## Test

`HiddenPartner.AJointLossIsAdmittedThoughOneNodeHasNotLearntOfTheOther`, which ends the outage at 20 moments. Seed 190 with `--mixed` passes too: both nodes admit the loss, and the operator discards the pages.

## Cost

Of two nodes that catch up together, one waits until the other has learnt of it, from etcd or from a peer. No format or protocol changes.

## What failed

The refusal alone. Seed 190 still lost the page, through the false hand-over.

## Attack

On real processes, ten kinds of scenario (two lost disks, joins, retirement, drains, restarts, etcd stopped or restored) caught up within four seconds of the last node's return, with no wrong read. Campaign seeds 77001 and 77002 passed.
Where a restored etcd hid one emptied node from the other, both admitted the joint loss in three runs of three, and never in three without the fix. The stale read itself was not staged, and the hold on replacing an unknown partner was only read.

One wait turned up, with and without the fix. If a node joins while another is dead, an emptied node waits for the newcomer until the dead one returns, and `status` named only the newcomer. That is [N925](925-n925-an-emptied-node-waits-for-a-newcomer.md).
