# X17: A stopped host's dead records block second copies

Found by an independent tester (a model) of the pool. Open.

## How it showed

A host freed 44% of its pages and stopped. One of three pool nodes died. About 70 MiB stayed on one copy, although two copies of all live pages needed 208 of 256 MiB.
The next lost disk took about a quarter of another host's pages. Nobody overbooked.

## Cause

Nodes keep and copy whole segments. Only the owner reclaims dead records, and in a roomy pool it waits until half of its bytes are dead.

## Test

`DeadRecords.OfAStoppedHostGiveWayToSecondCopies` is expected to fail. It passes if the segments hold only the live records.

## What failed

All of this is on paper. No fix was built.

- Freeing extents that hold only dead records. An extent has four records or more, so scattered frees leave few of them wholly dead: under 4% if 44% of the records die at random.
- Compacting sooner on the host. It only narrows the window, since a host may die just after its frees.
- Letting a node refill or merge segments. Only the owner can make a slot or sign a generation.
- Sending dead records as holes. Holes take their full room, and such a copy counts as damaged.

## The fix left to try

A node stores a *packed* copy: the whole summary, and only the live records, end to end. A bitmap of the slots that it left out maps a read's offset to its place, so hosts see no change.
It packs its own copies when it lacks room for a repair, and sends packed ones. The receiver checks each record against the summary, and each missing one against the owner's signed catalog.

That changes the disk format and the protocol. Scrub, mending, variants and refills all assume that two copies have the same blocks, and would have to compare records instead.
It also needs a rule for when a catalog proves a slot dead for good. Today a catalog proves that only of whole segments, and a recovery may choose an earlier one. That rule belongs in the model first.
