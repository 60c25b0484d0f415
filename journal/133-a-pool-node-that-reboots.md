# A pool node records its commit counter with its peers

## The problem

[130](130-an-old-disk-never-answers.md) made a host's old disk visible to the pool. A review then scripted four cases in the simulator in which the pool itself forgot, and a guest read stale pages.
All need an outage of etcd, so that only the pool knows how far a disk had come.

| Case | What went wrong |
|---|---|
| A pool node reboots on a disk from within the outage | It counted as whole. It offered an old catalog to a recovery, and confirmed a host's old disk |
| A node loses its disk, and need not hear an absent peer ([131](131-catalogs-are-repaired-too.md)) | That holds for catalogs. But the peer had gone on recording hosts' counters, and the node answered without them |
| The members change twice while a host is down | A node passed on only the counters of hosts that had spoken to it |
| Two of five nodes are retired | The two that had heard nothing became a majority |

The random simulator had missed the first because it rolled a disk back with a reboot only if etcd could tell.

## Noticing a pool node's old disk

All were worked out on paper, and only the last was built.

| Option | Trouble |
|---|---|
| Treat every reboot as a loss of data | After a power cut all nodes would admit a joint loss, and no catalog could be proved current |
| The same, but admit no loss that is not proved | It needs every peer after every reboot. And an old disk beside a lost one would pass for a single loss |
| Hosts record the pool nodes' counters | The host's disk is what a recovery has lost |
| **Each node records its counter with its peers, and asks them after a reboot. Chosen** | One more small journal entry for each peer, at most every 750 ms |

Let the pool have N members. A node that reaches a majority, itself included, has its counter on at least floor(N/2) of its N-1 peers. Any ceil(N/2) peers include one of those.
So that many answers of "no later commit" confirm the disk. If every peer has answered, there is no other evidence to wait for, and that confirms it too. This is why a power cut heals:
a peer answers although its own disk is still unconfirmed.

Three details are needed for that to hold.

- **A new counter must not hide the evidence.** A rebooted node has a new incarnation, so its counter is above any old one. It therefore sends the *gaps* in its history along: from the last commit on its disk to the new
  incarnation, one for each unconfirmed reboot. A peer whose record lies in a gap keeps that record and says so.
- **A peer that has lost data abstains.** Each record notes the incarnation since which it has been kept without a break.
- **Recording must end.** Recording a peer's counter is a commit, which raises one's own counter. So a node tells its peers only after some other change, and an idle pool writes nothing.

An unconfirmed node does everything that is right on any disk: it serves reads, which the host verifies, and takes puts. It does nothing that argues from what it lacks. It is silent for a recovery, does not count for a host's
majority, does not answer a peer that is catching up, and records no hand-over. Without the third of these, an old disk and an empty one could each finish catching up from the other, and neither would admit the joint loss.

## Keeping hosts' counters on a majority

A node that lost data does not count for a host until it has copied the counters from half of the members, or from all peers. This is separate from catching up, which may skip a peer.
A new node is treated the same way. We missed that at first, since a new node has nothing to lose. The audit then grew a pool from three to five while the two nodes that knew a host's progress were down, and the other three confirmed an old disk.
The counters are also copied after each change of the membership. Until half of the former members have been heard, nodes report the former size of the pool, and a host needs a majority of that, or all present members.
The host must apply this rule itself, since it may hear of a retirement before the nodes do.

## What cannot be had

Take three nodes A, B and C, with B down, and A and a host just rebooted. Perhaps the power failed everywhere at noon. Or perhaps etcd and C failed at noon, the others went on for an hour, and then A and the host got their disks
from noon back. Everything in reach is the same in both cases, and only B knows. The host can start, and be wrong in the second case, or wait, and be slow in the first.

It waits, as rebooted etcd members do in the same position, and `tierswap host trust-disk` or `tierswap pool rm` ends the wait. This happens only if N is odd, exactly (N-1)/2 nodes are down, and another
has rebooted together with the host. With fewer nodes down, or with none rebooted, a host starts by itself.

At first the wait lasted as long as B was down, for every host that rebooted, and we called that unavoidable too. A review showed that it is not. A host that outlives A's reboot records its counter on A again,
and that counter is no earlier than any that A may have lost. So A now counts for each host that it has heard since its reboot, and keeps that on its disk. The counter must be of the starting disk's incarnation or a later one,
since A may also have lost the fence against a superseded daemon.

Two pool disks that are harmed together can take all evidence with them, for example an old one and the only peer that knew better. We could not tell that from a power cut with one lost disk, which must recover.

## How it is checked

`lab/sim/run/pool_rollback_test.cc` scripts each case. One seed in seven now takes etcd down, reboots a host and a pool node on old or empty disks from within the outage, and keeps the node that could tell away for a while.
A planted bug that skips the check is caught as stale data.

That fault found one more case within its first thousand seeds. A node had been replaced five seconds before the outage, and a shard had not yet read the new member list, so it recorded on one node of three.
A host now reads the list every second while it has no reachable node to spare.

That only narrowed the window. Seed 35428 found a host that knew two of three members, both well, when etcd failed, and read a stale page. A pool that grows is worse: two of the three nodes that a host knows are not a majority of five.
So every answer to `record_progress` now lists the members, and a host adds those that it lacks before it counts the answer. That is about 25 bytes for each member. Only etcd can remove one.
A review then broke that too: the host's nodes may have missed the new members themselves. So a node gives its counters only to a member that it knows. A new member needs the lists of half of the pool,
and one of those nodes is in any majority that a host records on.
