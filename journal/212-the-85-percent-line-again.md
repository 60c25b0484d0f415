# The 85% line again

**Problem.** Two allowances of the simulator had been widened to make seeds pass.

| Commit | Change | Now |
|---|---|---|
| ca7d6dd | A seed hung at 84% full after the journal grew. "Full" was lowered to about 81.5% on the smallest nodes, and above it an operator removes VMs | 85% of the node's capacity again |
| d453d72 | A quota counted as unbacked after any node had left, if the product's own figures for used and grantable space said so | Only after a removal by force. The room comes from the disks' sizes, and only the overbooking hosts' live pages count against it, not their garbage or padding |

Of 6,000 fresh seeds, one then failed: a node was 84.9% full, and a segment of 64 KiB found no room for its second copy. The narrower `is_backed` failed none.

## A verdict for the known bug

Such failures need a new way to reclaim and balance space. Until then they must neither pass nor hide other failures.

| Option | Verdict |
|---|---|
| List the failing seeds, and skip them | Seeds drift with every change |
| Call every refusal `out of room` | A deadlock that refuses writes to an empty pool would be expected too |
| **Require evidence from the nodes** | Chosen. For a refusal, at most one node may be under 80% full, since a segment needs two. For a repair, none may |

The 80% only chooses between two failing verdicts. A planted bug that leaves reserved space idle is still `refused without cause`.
The run exits non-zero either way. `make test` runs all of its seeds, and takes the run for an expected failure only if no seed had another verdict.

## The two refusals

Seeds 204928 and 7312192 of a895e45 have one cause. One node had joined or come back empty, and the others filled up. The rebalancer waits 3 s for the difference to last and 2 s more
before it copies, and it starts over whenever any segment has one copy. A host moves only its own segments, and an idle neighbour does not. So a write waited its 3 s beside a nearly empty node.

Our first scripts added a node to a pool that was already full, and passed: both hosts then moved segments at once. The refusal needs a pool that is only nearly full, with most of it belonging to an idle host.
The script then fails with the writer's tiers 58% full, where the seed had failed at 84.9%. The second script is refused at page 462 of a backed quota of 480.
