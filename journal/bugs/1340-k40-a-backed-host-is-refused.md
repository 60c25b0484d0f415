# K40: A host is refused in its reserved room, beside one that overbooks

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md).

## How it showed

Mixed seed 331671 at 4c12ab35 still replays on that commit. A node was replaced and another lost its disk, beside a restore of etcd. A host that does not overbook is later refused a write, while every pool node has granted all that it may.

## Cause

In that seed the host was away while one node drained, one joined and one lost its disk. Its quotas needed 6.1 MB of the pool's 7.0 MB, and the overbooking host held 1.2 MB.

A reservation is a share on each node, and only its host spreads it anew. From reading: a new node copies one peer's share, so whatever else was on the nodes that left is free for a host that overbooks, which does not give it back. The seed's own grants were not traced.

## Fix

Open. None was tried. Left to try: let the nodes that stay raise an absent host's share when another leaves.

## Test

`PartlyOverbooked.NorIsThatRoomTakenIfTwoNodesAreReplacedByOne` is expected to fail. It needs no restore of etcd, and passes if the overbooking host writes nothing. A script with the seed's own sizes and faults refused nothing with 24 seeds.
