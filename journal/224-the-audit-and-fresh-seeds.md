# What repeated audits and fresh seeds found

The pager, the reuse of space and the threads of both daemons changed within hours of each other. So we ran the whole audit on four builds, and fresh seeds beside it,
with three scenarios at a time on each of four machines of four cores. That load is part of the test. An audit with 20,000 seeds took 19 minutes there.

## A split pool refused overwrites

In `partitions`, the four pool nodes were cut into two halves, and the hosts reached all of them. One host refused overwrites of pool pages for 10 s.
After a failed catalog it chose a pair that avoided both nodes of the last one. With four nodes that is always the other two, and if one pair lies across the cut, so does the other.

| Option | Trouble |
|---|---|
| Always draw the pair at random (on paper) | After one node dies, half of the next attempts among four nodes would name it again, where now none does |
| Remember every pair that failed (on paper) | More state, and a rule for when to forget it |
| **Draw at random after every third failure in a row. Chosen** | In such a split, one draw in three succeeds |

`SplitPool` in `lab/sim/run/refused_change_test.cc` plays all three splits, and fails without the change. A drain that hid a double loss has [an entry of its own](223-a-drain-after-two-lost-disks.md).

## A second seed found the drain that hid a double loss

Seed 6495 lost a page that had a surviving copy, on a build from before 9b65201. The system was wrong and the checker was right.
pool/1 was told to drain. It and pool/0 then lost their disks, and with them every catalog of the host. pool/2 still had segments.
The host lost its disk too, saw that two nodes might have lost a catalog, and rightly waited for an operator. But no catalog named that host any more, so pool/1 did not wait for it, and left.
The host's next recovery saw only one node in doubt, took "no catalog" for the truth, and gave up its pool pages. We read this from the evidence that each recovery passed to `prove_catalog`.

That is the fault of [223](223-a-drain-after-two-lost-disks.md), so nothing more was changed. At 22d4e3e the seed passes: pool/1 stays, and the host waits until the operator discards its pages.
With only 9b65201 undone, the seed fails again with the same log, and `Recovery.ADrainDoesNotHideThatTwoNodesLostTheirDisksTogether` fails too.
The fix shifts the seed's later faults, so it is that test which guards the case.

## Two checks were wrong

An independent review accepted both changes. `refused_across_a_cut` demanded a refusal although the one node in reach could forward each catalog, so that demand moved to a cut that no catalog can pass.
`newest_catalog_is_away` recorded a retired node as having come back, and then forbade a refusal while one node was left.

## Left open at the time

Eight seeds of the last 60,000 failed in one of these ways. None of them lost a page or returned a wrong one. [231](231-what-the-failing-seeds-were.md) explains and mends the failures of these kinds that later seeds showed.

| Verdict | What we know |
|---|---|
| A segment keeps one copy | Among three nodes, one has an intact copy from before a refill, and two have the later one with the same bad block. Each kind may hold the only good copy of a record, and a node holds one copy of a segment. A fourth node should end it, as in [210](210-good-records-beside-a-bad-one.md) |
| The same | One of two nodes was 93% full, and the other came back empty. The last segment was not copied. We suppose that it lacked room |
| A write is refused without cause | Four seeds with hosts that overbook. In three the pool was full to its reserve. In the other a third of it was free, and we have not found the cause |
| A host does not serve | After four of its blocks went bad, two superblocks among them, it stopped at every start, and the simulated operator never emptied its disk. We have not examined why |

`witnesses_are_replaced` failed once, because no pool node answered `pool drain` in time and the command refused. We suppose that the loaded machine stalled.

`journal_beyond_repair` failed once, because a rebooted host started although both copies of its third newest frame were bad. No page read wrong or was lost.
A checkpoint may have just made that frame needless, or the frame may not have been sealed yet. We have not established which. [321](321-the-audits-unexplained-failures.md) has since explained both.
