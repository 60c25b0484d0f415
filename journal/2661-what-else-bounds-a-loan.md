# 2661 What else bounds a loan

Once guests [borrow the machine's memory](2660-borrowing-the-machines-free-memory.md), limits that they seldom reached are reached every day. The choices here were made on paper.

## The tiers' room

Only a swap-out repays a loan. With local NVM full and the pool away, a guest used to wait. It would now have grown into memory that nothing could free. A review by another model found this in the first version.

Loans now grow only as far as the tiers could take them back uncompressed: the spare part of local NVM, and what two pool nodes would take at once. The quota needs no rule, since it must cover all that exceeds the entitlement.

| When the room falls below the loans | Result |
|---|---|
| Call them in | Each page that is repaid takes as much room as it frees of the loan, so a pool's outage would fill local NVM for nothing |
| **Keep those in use, and lend no more** | A host can still have loans that it cannot repay until the pool is back. That matters only if an unpaged process grows beyond the reserve meanwhile |

## NUMA nodes

The daemon maps a guest's file without touching it, and asks for its policy at 16 even distances. Each set of nodes that a part is bound to becomes an enclosure. A part of under a sixteenth of the RAM can be missed. `/proc/PID/numa_maps` would miss nothing, but walks the page tables.

A guest that spans two nodes is in both enclosures with all of its pages. So it stops growing when either node is full, although the other may have room.

A cpuset bounds only loans, because the daemon's pages spill beyond it, and evicting those would free nothing on its nodes.

## Cgroups of version 1

They were not read, and a guest near its entitlement seldom met their limit. We first meant only to say so in the changelog. But the new default would have had guests killed that the last release kept alive, so their limits are now read too. That was tested on files alone.

## Headroom

`host advise` took the whole budget as needed, less what guests could spare. With loans that would call every host full. It now leaves out the DRAM tier, and counts at most the entitlements unless guests stall. A guest that runs well only thanks to a loan thus shows no need, and may stall once its host fills up.
