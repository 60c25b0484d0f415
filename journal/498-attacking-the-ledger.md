# Attacking the ledger, and its gates on processes

The ledger had to pass the audit, 50 runs of the campaign, and an attack by a reviewer who wrote none of it. [491](491-an-independent-check-of-the-ledgers-tests.md) has that reviewer's check of its tests.

## The attack found one stale page

An external etcd is restored, and nobody announces it. In a pool of four, two nodes were down while a local page was written, so the other two and etcd recorded it. The host reboots on an older disk while those two are down. The two that missed the write vouched for the disk, although two records of the write were intact.
Since 5e6a1102 such a start hears its whole set. `ExternalEtcdThatWentBack` keeps the story.

| Attack | Result |
|---|---|
| `LedgerStory`, in simulation, with an oracle of its own: pools of two to six, restores beside lost disks, a new set whose answer from etcd is lost, drains, second daemons of hosts and of nodes | 1,560 stories pass at 653a5ac9 |
| An upgrade from 0.1.0 is interrupted, and the host and perhaps a node get empty or old disks (10 runs, processes) | Every pool page returns after `trust-catalog` |
| 0.1.0 starts in the upgraded cluster, on an empty disk or its last one (4 runs) | It names the version that it needs. With the real disk back, no page is missing |
| etcd, the host and up to one node go back to before the upgrade (4 runs) | No later write is undone |
| The campaign's stolen keys forge heads, catalogs, fences and roots (3 runs of only those faults) | No other node is harmed. `signed-requests` was ported, but not drawn |

A witness that hides a loss was not played, since a pool node's key is already documented to allow stale pages beside a lost host disk.

**The first `LedgerStory` was useless.** It drew 30 faults at random, and 1,240 stories passed. But 160 of them also passed with each of three rules taken out of the product: the cluster soon waited for an order, and nothing was written any more.
The second plays acts: weaken the cluster, write, make disks forget, and then start first the nodes that know least. It catches all three flaws, in 1 of 160, 3 of 160 and 3 of 80 stories.

**Its first two stale pages were its own mistake:** it had not told the nodes that etcd was external. Reading one of them against the rules led to the real story above, which no random story has found.

## What the ledger costs an operator

Porting the audit showed where 0.1.0 went on by itself, and the ledger does not.

| Case | Now |
|---|---|
| Three witnesses drain in good order, or lose their disks with repairs in between, while their host is down and has lost its disk | It waits for every node, and then for `trust-catalog` |
| etcd and two witnesses are down in a pool of five | Swap disks' writes are refused |
| All but one node return from a general power cut | Hosts wait for that node |

## The gates

All ran on a shared machine with a load of 150 to 370 on 32 cores. No run gave a wrong, stale or lost page.

| Gate | Product at | Result |
|---|---|---|
| The campaign's scenes | ba69c66a | 20 of 20 |
| Campaign, seeds 930001 to 930050 | f310c8f6 | 48 of 50 |
| Campaign, seeds 940001 to 940050 | 653a5ac9 | 50 of 50 |
| Audit | f310c8f6 | 110 of 115 |
| Audit | c6c1a316 | Stopped for lack of cores: 37 passed, 3 failed (`lost_memory`, `campaign_of_five`, `many_segments`), and the rest did not run |
| `machines_as_processes`, 300 s | 653a5ac9 | Its history passes, once the judge knows of the 33 s that a rebooted host waits |

| Failure | Cause |
|---|---|
| Seed 930050 | The campaign's power cuts undid writes made with `O_DSYNC`, as the record log makes them. The node noticed, and its host waited |
| Seed 930024 | A fault repeated `vm rm` at a host that waited for an order |
| `overfull` | A real hang, older than the ledger: in a full pool a contended permit counted as progress, so writes were neither saved nor refused. Mended |
| `lost_memory`, and once `newest_catalog_is_away` | The last few of an idle VM's pages stayed local for over 100 s. By recency they leave in 18 s. Playing the scenario with that policy was rejected in review, and placement was changed instead |
| `corrupt_host`, `everything_goes_back` | Starvation: `status` took up to 13 s, or found all nine nodes silent |
| `huge_pages` | It was run without `CAP_SYS_NICE`, which it needs |

Daemons that raise their priority starve the audit's own commands on a busy machine. So most scenarios were run without that capability.

An earlier complaint of the campaign, 149 pages lost where 148 were counted, had a count that was taken while the host still took pages back. The count now waits for rest, and the complaint has not returned in over 100 runs.
