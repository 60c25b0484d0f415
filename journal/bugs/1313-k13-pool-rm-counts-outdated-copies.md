# K13: `pool rm` counts copies that have missed a refill

A known issue, which an independent tester (a model) of the pool then showed on real processes.

## How it showed

pool/1 was down while a guest overwrote pages. pool/0 was then paused, pool/2 lost its disk, and pool/1 returned.
`pool rm 0` named fewer pages without a copy than `--force` then lost, in four runs of seven.

## Cause

The figure comes from each host's inventory, in which a node listed only the names of its segments. A refill keeps the name.

## Fix

A node lists each copy's generation too. A host still reads from an outdated copy, but does not count it in that figure.
A list from a node of 0.2.0 has no generations, so the command then says that the host cannot tell.

The list also says which copies have holes, and those do not count either. Before that, with 256 bad blocks, the tester's script was told of 0.8 MiB and lost 1.5 MiB.

A node knows only of damage that some read has met. So the command first has each running node read its copies that have no running partner, and then waits for the hosts' next lists.
With `--force` it gives that reading 15 s, since hosts may be waiting for the retirement. If a node has not finished, or runs 0.2.0, the command states that risk as before.

Nothing can tell a paused node from a dead one. That is what `--force` is for, and the command says so.

## Test

`OutdatedInventory.ACopyThatHasMissedARefillDoesNotHideItsPages` fails without the fix. `AHostCannotTellFromAListWithoutGenerations` covers the earlier protocol.
In eight runs of the tester's script, the command named 7.2 to 12 MiB, and each time less was lost. Two more gave no verdict within 200 s on an overloaded machine, for a reason that was not found.
`DamagedInventory.DoesNotHidePagesThatOnlyASilentNodeHolds` failed without the holes. It now also expects the exact figure once the scrub has run, and its twin expects none beside good copies.
`DamagedInventory.KnowsOfDamageThatNoReadHasMet` was the expected failure, and now runs the command. `RiskOfADeadNode.CountsACopyThatHasJustGoneBad` checks its figure, and `.IncludesUnnoticedDamageIfANodeDoesNotRead` its warning.

## Cost

Protocol 7, which adds two fields and a request. Without `--force`, the command takes as long as reading the single copies. Inventories are up to twice as long, and a host keeps 24 more bytes for each segment.
The figure has all live pages of such a segment, although the outdated copy still has those from before the refill, and a damaged one most of them. So it can now be too high.
While a pool node runs 0.2.0, `pool rm` of a silent node waits its full 20 s. A host that runs 0.2.0 still gives the old figure.
