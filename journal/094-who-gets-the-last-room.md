# Who gets the last room

All figures are from simulation.

## The problem

[036](036-what-the-simulator-found.md) left three seeds in which a repair or a drain waited for ever beside unused room. In 73284 the nodes were 43% used: one host stored
nothing in the pool and had half of it as its floor, and a repair might not touch a floor. On real machines the opposite happened too: after a node
was destroyed, new data filled the others before repair could ([scale](689-figures-before-the-fixes.md#faults)). So an acknowledged page ranked below a promise, and level with a page not yet written.

## Options

| Option | Trouble |
|---|---|
| Always keep a node's worth of room free | Avoids the problem, but costs a third of a pool of three, and "85% full keeps working" with it. On paper |
| Check repairs against what is used, and leave the floors alone | The grants then add up to more than the node. On paper |
| Cut the floors for good | After a short outage the room returns, and the borrower's new data can take it before an absent owner asks. On paper |
| **Cut them, and remember the debt** | One more number in each allowance |

A loan is a cut like that of spare credit: it is journalled before the copy, and the node checks every put, so its owner can never use the same bytes. The debt is
not granted, but counts against everyone else's new data and floors. Nothing repays it actively: the owner asks every second while it is short.

A repair borrows only in a second round, once every node has refused it. Otherwise a hash would eat one node's reservations beside an empty node. The price is that a
full pool is sent each segment twice. Moves that only even the nodes out never borrow. A drain does: it was already allowed to take reserved room away, and whether it
waited depended only on who moved first.

New data now gives way on every node, not only on one that is refilling. Each says how many of its bytes are overdue, and each keeps back its share of that. We count
from when a partner is given up, not from its first silence. With three nodes over 63% full, the latter would hold every write through each short pause.

## What it bought

Ordinary seeds meet this once in some 30,000. So a scratch build always had two hosts, was mostly overbooked, and replaced VMs and lost disks far more often. Of 8,000 seeds:

| | af4c294 | With loans (063d944) and [095](095-what-more-seeds-found.md)'s fence |
|---|---|---|
| A second copy was never made | 6 | 0 |
| A drain never finished | 3 | 0 |
| A host was stopped by a fence | 1 | 0 |
| A memory guest hung | 2 | 2 |

The hangs were a limit that we had stated: floors were known only to pool nodes, so when several lost their disks, another host was admitted to an absent one's room. Each shard now
writes its floor into its record in etcd before it admits a VM, which costs two more calls. A node with a lost disk presumes an even share before it answers anyone (bf1c0f6).
The limit is gone from the promises, and its excuse from the checker.

## Catalogs

They are charged to no grant. That could never put grants or use beyond the capacity, as the journal simply has fewer extents to lend. But a catalog could grow into other hosts' floors.
And 256 bytes of growth were "always harmless", however often, so a hostile host could overdraw the log's own reserve. Updates that were staged together were each measured alone.

We did not charge them. A node holds an owner's whole catalog but only some of its segments, and a refused catalog stops frees, which are the way out of a full pool. Instead a catalog grows only
into room that no other owner has reserved, and the harmless growth is 1 KiB in all. A host can still use up unreserved room, as it can with segments.
`ACatalogNeverGrowsIntoAnothersFloor` tries both ways; the victim stored 99% of its floor, the rest being its own index.
