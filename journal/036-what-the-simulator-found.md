# What the simulator found

All figures are from simulation. The host and the pool had passed their own tests before the first seed ran.

## The runs

The first 600 seeds gave 149 failures. Once some thousands passed, we ran seeds 1 to 100,000 in lots of 2,000, each lot on the newest
code, so they span seven builds. 27 failed. A run on one build is at the end.
No seed, then or before, got wrong or stale data, a grant beyond capacity, or plaintext. 300 seeds passed under the sanitizers.

## Pages and VMs lost

| What happened | Remedy |
|---|---|
| A successor on a copied disk served before fencing. Its double woke, and deleted segments | After a reboot, fence all pool nodes but one first (81d7a25). It costs availability: a rebooted host now needs the pool |
| The double then left an unacknowledged catalog on the one unfenced node, and a later recovery took it (4 seeds) | Publish a catalog before serving (a671640) |
| The double erased from the registry a VM that its successor had added (1 seed) | Check the incarnation between listing and erasing (a671640) |
| A restarted host's first catalog knew no node's incarnation. That revived the doubt from an old double loss, and a recovery gave up every page | Keep the incarnations in the journal (b998d38) |
| A new pool node that crashed in its first start counted as a second lost disk | Join only after confirming the disk (f2eeadc) |
| One bad bit in an idle host's last write, and a reboot, cost its whole local tier. Found by reading, then forced by a script | An empty commit follows after 0.1 s (b04d408) |

## No progress

| What happened | Remedy |
|---|---|
| Each crash in mid-dump began a new dump. Three filled the log, and the host could never start again | Resume the dump (7c6351f) |
| Room appeared when the log's reserve shrank, and nobody woke the waiting writers | Wake them (7c6351f) |
| A segment's last known holder had left the pool, so its pages were "cut off" for ever, and a guest hung at its quota (1 seed) | Ignore holders that have left |

## Writes refused while there was room

This was most of the failures, and took eight attempts.

- Pool nodes round segments up to blocks, which neither quotas nor compaction knew: 24% of a full pool was padding (461e7fa).
- One node in three ended 55% as full as the others, with no fault at all. Room on one node is useless for two copies (b998d38).
- Compaction began only after a refusal (b308f84), slept too long after its own (759ee4d), filled one node's reserve (27930cd), and could
  stall behind one tiny segment.
- After an outage the returning node stayed empty beside full ones. We first excused that in the checker. Then it refused writes
  within a *reserved* quota, so the compactor now moves segments there (cc83d06), and the excuse is gone.
- A host took up to 7 s to learn of a new node, and up to 15 s to find drops that a paused node had missed (9af9c8c).

A seed means another run after any change, so a failing seed that then passes proves little. The better evidence is the rate: 15 such refusals
in the first 58,000 seeds, and none in those from 66,001 on, after the last remedy.

## What we stated instead of mending

Both are in docs/promises.md, and the checker allows them. In an overbooked pool that is over 85% full, second copies may wait for room.
And when two pool disks are lost, an absent host's reservation may be given to another (1 seed).

## Where the checker was wrong

It counted a page that a bad sector had destroyed against its VM's quota (2 seeds), called a pool full only from 90% (2 seeds), and did
not allow a node to halt once when its disk was swapped away and back.

## The last run

After the remedies of [037](037-a-second-hunt.md), which also explains the drain that was left open here (seed 85622 on 9af9c8c), we ran 52,000 seeds on one build, 823d9c7:
1 to 26,000 and 50,001 to 76,000. The aim was 100,000; a busy machine allowed no more. The two lots of 10,000 were the only ones large enough to be asked for every rare path, and
the one without a failure reached them all. No seed got wrong, stale or lost data, passed a bound, showed plaintext or refused a write without cause. Four failed, and are still open:

| Seed | Complaint | What we make of it |
|---|---|---|
| 56421 | A drain never finished | An overbooked pool was full, which is a stated limit. But part of it was another host's unused floor, so one node was 84% used, and the checker wants 85% |
| 25005, 73284 | A second copy was never made | Overbooked too, with two hosts, after two pool disks were lost. All room was granted, much of it as floors that lay unused: in 73284 the nodes were 43% used. A repair may not take a floor's room, so pages kept one copy. This is worse than the stated limit suggests |
| 66511 | A host stopped without cause | Its real disk came back after a start on an old one, also a stated limit. The checker allows one halt when etcd tells the host so. Here the pool's fence seems to have told it first |

We widened no excuse. A run of 100,000 on one build is still owed.

All four have since been mended, as has the second stated limit: see [094](094-who-gets-the-last-room.md) and [095](095-what-more-seeds-found.md).
