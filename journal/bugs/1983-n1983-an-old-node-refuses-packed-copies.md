# N1983: A pool node of 0.2.0 refuses packed copies

Found by an independent tester (a model) of the pool's fixes, on real processes, with the pages' host down. It came with the fix for X17.

## How it showed

A host was upgraded before one pool node, against the runbook's order. After a node died, 2.6 MiB got no second copy beside room. The next lost disk took 6% of a sample of pages (2 runs of 2).

## Cause

From reading: a packed copy travels with zeros for its dead records, which fails 0.2.0's check of a refilled segment.

## Fix

A node says in its heartbeats that it takes packed copies. No node packs for room while a peer answers that does not say so. It still keeps its releases, and uses them once that peer is upgraded or down.

Such a peer may also return, or join, after the packing. If no other node takes the copy, it then gets each block that has an omission as a hole, which 0.2.0 accepts. That copy has every live record, though it counts as damaged until its node is upgraded or its host runs.

## Test

`packed_upgrade_test` was the expected failure. `NodeOfProtocol6` has the wait and its end. The tester's script now passes.
In one run on real processes, a node of 0.2.0 took 215 copies with such holes. Both other disks were then emptied, and every page read right. The holes can hold up a drain ([N2122](2122-n2122-a-drain-onto-a-node-of-0-2-0-stalls.md), [N2123](2123-n2123-false-holes-outlive-the-upgrade.md)).

## Cost

Protocol 7 has one more field. While a node of 0.2.0 runs, a stopped host's dead records keep their room, as they did in that release.

## What failed

Having hosts send no release beside such a node was rejected on paper. A host cannot tell what a node that is down runs, and one that stops during the upgrade would leave no releases for afterwards.
