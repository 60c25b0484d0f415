# One catalog in place of markers, exposure records and manifests

## The problem

A host may lose its disk. Its pool pages must come back, and a pool page that was since overwritten
locally must not. So the pool has to know which of its records are current, before any overwrite is
acknowledged.

## Options

**Versions and markers.** Every overwrite of a page that the pool may have seen sends a marker, and
recovery takes each page's highest version. This is the design we started from. It needs eight rules for
one page, and six more to collect markers, seal a recovery and keep a refused write from returning. It has
three kinds of durable record besides data: exposures, markers and manifests.

**Facts that only accumulate** ("slot 7 of segment S is void"), merged by union. No ordering is needed, but
a refused write cannot take its fact back, and a fact can be forgotten only when no old disk can return.

**A quorum of three fixed keepers for each host.** The simplest argument, but overwrites stop when two of
the three are down, however many other nodes are up.

**One numbered value. Chosen.** Each owner publishes a *catalog*: its segments, and a bit for each slot that
says "current". It is a projection of the page table, so the host stores nothing for it but the nodes' incarnations. It goes to any two
nodes, as a difference from the last one where they have it. It costs a bit a page: 2 MiB for a Kestrel host.

These were compared on paper, by the number of rules; only the last was built.

## The rules

1. A segment is on two nodes before the page table points to it, and the table is switched only for
   pages whose version is unchanged and that have no change in the journal's hands.
2. A catalog sets a slot's bit only while the durable table points to that slot, or says that its page is departing for it ([533](bugs/533-l13-pages-shown-in-the-pool-are-lost.md)).
3. A page that points to the pool is overwritten, freed or promoted only after a catalog without its bit
   is on two nodes. If the change is then given up, the next catalog simply sets the bit again.
4. A segment leaves the catalog only after a catalog with none of its bits was acknowledged, and the
   horizon passes only names that are listed or abandoned. So any catalog's word that a segment is dead is final.
5. Recovery fences and hears all pool nodes but one, takes the highest catalog, and publishes it under its own
   epoch before it serves. Every page not in it is lost. A node that only other nodes remember counts as silent.
6. A node that lost data takes back, from every other node, each catalog that is higher than its
   own. Until then it counts as silent. If another node lost data at the same time, neither can be sure
   again: each counts as silent for catalogs written before its present incarnation. If all answer and two are
   in that doubt, no catalog is believed, and every pool page is lost.

Sending a segment exposes nothing, since recovery reads only catalogs. Versions need no order, since nothing
compares them. Nothing is collected, since a catalog replaces its predecessor.

## What it costs

Between the table's switch and the next catalog, a millisecond or so while the pool is reachable, a
moved page would be lost with the host's disk as if it had not moved. It reads as an error, never as old data.
Since [533](bugs/533-l13-pages-shown-in-the-pool-are-lost.md) the catalog comes first.

## A wrong guess

We first let a returning node fetch only the catalogs whose *present* partner it was. But its partner may
have chosen a substitute meanwhile; a recovery that heard the substitute just before the copy, and never
the partner, would miss the newest catalog. Hence every other node in rule 6; [022](022-catching-up.md) goes on from there.
