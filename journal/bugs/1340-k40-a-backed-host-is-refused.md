# K40: A host is refused in its reserved room, beside one that overbooks

Found by [the simulator's mixed seeds](../490-the-ledger-under-60000-seeds.md).

## How it showed

Mixed seed 331671 at 4c12ab35 still replays on that commit. A node was replaced and another lost its disk, beside a restore of etcd. A host that does not overbook is later refused a write, while every pool node has granted all that it may.

## Cause

Not found. The overbooking host held only 1.2 MB of the pool's 7.0 MB, so padding and garbage in these tiny tiers may matter as much as it does.

## Fix

Open. None was tried. Trace the grants of that seed.

## Test

None. A script with the same sizes and faults refused nothing with 24 seeds on today's build, once the host had been given the order that it asks for. That does not show that the bug is gone.
