# What more seeds found

All figures are from simulation. [094](094-who-gets-the-last-room.md) has the seeds that were about repair; these are the rest.

## A fence that nobody had raised

We had taken seed 66511 of 823d9c7 for a gap in the checker. It was a loss. A start on an old disk took an incarnation from etcd and died. A pool node then lost its disk, and
restored its fences from the incarnations *issued*. When the host's real disk came back, the pool fenced it, and a fenced host gives up its local pages. Nothing had ever run under that number.

A node now restores a fence from the incarnation that etcd has *marked*, and a host marks its own before it fences anyone (584a261). That needs etcd, which fencing needed anyway.
The test that took a fence from the issued number now marks it too.

## Two shards, and an etcd that goes back

Shards share nothing but their host's keys, so each got a simulated computer of its own under one certificate. That found nothing.

One storm in five, except a seed's last, now restores etcd from an earlier or an empty backup. It loses no disk meanwhile, and the next storm comes a minute later, as the runbook asks.
3 of the first 500 seeds failed. A node that had been drained and destroyed was a member again, so each later catch-up waited for it for ever.

| Option | Trouble |
|---|---|
| Any node that knows better rewrites that record (d1a5504) | It worked. But [a node may now write only its own](092-a-gate-before-etcd.md), and one stolen key could evict the whole pool |
| Nodes only remember it | One that loses its disk forgets |
| **Each lists in its own record whom it has seen leave, and two outvote the old record** (c978ec7) | A drain needs two staying nodes, so two know |

By reading we also found that a node which restarted after such a restore no longer put its `complete_since` back. It now takes that from its disk.

**Our fault was wrong too.** It chose any backup, even one from a future that an earlier restore had abandoned. In two seeds a node then met an incarnation above its own, and stopped, as it must.
The simulated etcd now goes only backwards (d9f9365). An operator who restores an old backup and then a newer one may still see a node restart once. [115](115-changed-tests-a-third-time.md) put that back into the storms.

## A page lost in a pool of two

One seed. A host was started on a copy of its disk while one of two pool nodes was down, so it fenced the other and served without a catalog. Its double woke, and left an unacknowledged
catalog on the unfenced node. Then the disk was lost, and the recovery went by that. [036](036-what-the-simulator-found.md) had mended this for larger pools only.

Waiting for both nodes would keep a rebooted host down with either. Storing the two copies one after the other would let a node catch up between them and miss the catalog. So in a pool of two, a node
first asks its partner whether the owner is fenced. An overwrite of a pool page costs one more round trip there; we did not time it.

## Writes refused while there was room

| What happened | Remedy |
|---|---|
| An overwrite that waited for room kept its page's old segment from being retired, even once compaction had emptied it. So compaction freed nothing. The flaw was old, but showed only after 781736b let writes wait longer: 17 refusals in 55,000 seeds | Retire it regardless (0a2dfc2). 2 refusals in the next 45,000, which are the next two rows |
| A node trimmed its third copies, and a peer that had yet to see the returning node made them again. They stayed for a minute | The maker has them looked at again when it sees that node |
| A drain filled two nodes' reserves while a third had room, and the emptiest segment no longer fitted | Copies use the reserve only as a last resort. Hauls are chosen to fit the room, which replaces trying smaller ones in turn |
| In a fully reserved pool, one host filled a new node beyond its floor and kept its unused floors elsewhere. The other could never get its due | The first moves segments off that node |
| A compaction took a node's last room just before the catalog had to move there from a leaver, so nothing could be freed | In a tight pool, publish before compacting |

The last two came from a scratch build that fills the pool with reservations and dense pages, and mostly drains, like that of [037](037-a-second-hunt.md).
For the first of them we at first had a new node presume everyone's floor. But hosts lower their floors again while the pool has the extra node, and admission then kept the same room back twice. It was not committed.

## The runs

A seed that passes after a change proves little, so here are the rates. The scratch builds differ only in what they draw, and in logging.

| Build | Seeds | Failed |
|---|---|---|
| 5668b33, before any of this | 60,000 | 1 |
| With two shards and a restored etcd, after 781736b | 55,000 | 19 |
| With 0a2dfc2 | 45,000 | 4 |
| Scratch, with 0a2dfc2: two hosts, and many lost disks | 16,000 | 0 |
| Scratch, at d9f9365: overbooked; and doubles in small pools | 8,000 each | 0 |
| Scratch, fully reserved: at d9f9365 | 8,000 | 4 |
| The same, with all remedies but the last | 8,000 | 1 |
| The same, at 1a20438 | 12,000 | 0 |
| **1a20438**, seeds 1 to 100,000 | 100,000 | **0** |

That last run was four lots of 25,000, and each reached every rare path. Three of them ran on a binary with added logging.
