# M2, M3, M4, M6 and M10: The account of a NUMA node was wrong

Found by independent testers (models). None needs a fault.

| Bug | How it showed | Cause |
|---|---|---|
| M2 | Guests that were bound across both nodes were killed, with one node empty | Half of a minimum was counted on each, and victims were chosen without regard to nodes |
| M3 | An unbound guest borrowed a bound one's untouched RAM, and both died | It was on no node's account |
| M4 | A loan or an entitlement filled a node, and QEMU's own next page was fatal | The RAM's policy was a preference, but QEMU's was strict |
| M6 | With a raised `vm.min_free_kbytes`, both guests of a node died | All of `MemFree` counted |
| M10 | Loans kept a new bound guest from starting | Admission took what was free just then |

By reading, a DIMM that was plugged into a bound guest was not checked at all (U4).

## Fix

The account is gone, and the daemon places each page: see [3550](../3550-placing-each-page.md), which has the options and the costs. A node's room leaves out its share of the watermarks.

`vm unpage` makes a strict binding a preference, and is refused if the guest's cpuset has no room for the rest of its RAM.

## Test

`NodeRoomTest` fills 300 random machines, on which Linux always picks the worst node that it may. `tests.kernels.shortage.ShortNode` and `tests.kernels.layouts` run real QEMUs on real kernels.
