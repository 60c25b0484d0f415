# 472 The last outside check of 0.2.0

A review that wrote none of the product's code taught the campaign what is new, and ran it on 47f34e76. [The list](../tests/campaign/promises.md) has 134 rows.
All ran as processes on eight saturated cores. **No page was wrong, and none was lost or refused beyond what the list allows.**
The check was not repeated after the three later changes: the evictor's timeout, the folders of `host add`, and swapping out a disk's pages one by one again.

## The record

Seeds 610001 to 610050 drew 667 faults of 61 kinds. Swap disks sent 14.9 million requests, and 13.1 million pages that they read were checked. Memory guests took 117.7 million steps, most of which check a page.

| What is new | How often it happened |
|---|---|
| Huge pages, shown and then taken away | 16 |
| Migrations of a real QEMU, with stores and a fault in each | 42. With the stand-in, guests streamed 36.5 GiB |
| Leases that ended; hosts replaced while cut off | 8; 10 |
| etcd restored by the runbook; unannounced; emptied | 14; 7; 7 |
| Upgrades from 0.1.0 | 7, which 13 guests were seen to outlive |
| Overloads | 19, of which `status` showed 18 |
| Reloads | 97, in 37 faults, 13 of those in storms |
| `vm unpage` | 2 that were checked without the daemon |
| Runs with large hosts | 13 |

## What failed

44 seeds and 21 of 23 scenes passed.

| Runs | Cause |
|---|---|
| Four seeds, and `host-adds-at-once` | A regression: `host add` inherited one folder for both data and runtime from an edited config. It has been mended. For the later runs, the review gave that command its folders |
| 610020, 610026 | `status` shows NO_LEASE only while a client waits, and the probe had hung up. No client was served. `lease-ends` can fail so after a pause |
| `puts-without-permits` | Seven puts were refused after the paused partner had missed a heartbeat. That is right, and the scene demands too much |

Before that build, seed 600025 had bystanders refuse writes after a restore, with one pool node away. A restored etcd counts only once the pool has been heard; the verdict now knows that.
P57 broke in most runs until streamed pages took frames of their guest's, and in none since.

## Wrong guesses

- Hosts of 64 MiB seemed enough for whole batches. A build that counted them saw under 50 in a run, and 335 to 430 once a host had free extents.
- A guest that keeps freeing pages never gets a huge page, so that fault now tells it to stop.
- A planted bug, streaming without protection, was caught within a second.

## Each promise

| Verdict | Rows |
|---|---|
| Held | 110, among them the brief's four promises |
| Broken, and mended but not run again | P70: `host add` failed, and lost nothing |
| Complained of by a check that demands too much | P78, P129 |
| Not checked here | P42, P67, P84 to P87, P98, P101 to P103, P106, P107, P113, P117, P119, P122 to P124, P126, P131, and P99's forged orders |

The campaign's reboots keep the boot's id, so they do not test the wait of 33 s. Its migrating QEMU runs no guest code, and it has no libvirt.
`host discard-pages` excused 160,638 errors. The campaign gives that order only after both copies of some page may have been harmed.
