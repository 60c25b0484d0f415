# N702: A host's key takes room that others have reserved

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. A caller with a host's key marks its puts as a last resort, and fills the pool. Another host's put within its own reservation is then refused. No page is lost, and retiring that host frees the room.

## Cause

A put of last resort says that its host is within its total reservation. A node knows only its own share of that total, and believes it.

## Fix

Open in part. Before a put takes room that others have reserved, the node asks its peers what that host has reserved and stored on each (`src/pool/manager/borrowing.h`).
It refuses the put if the host would then store more than it has reserved. A host that has reserved nothing, or overbooks, gets none of that room.

The last resort exists for a host whose share was on a node that is gone, and such a node cannot be asked. No node holds more than half of a reservation, so with one of them the limit is twice what the others hold. With two, the host is believed as before.
A member that has left counts only until the host has said that it has its whole reservation on the others. Each node journals that, and a later request cannot take it back.

**What is left:** a thief can borrow as much as it has reserved, and then fill its own shares on the other nodes too, since a put within a node's own share asks nobody. It can first reserve all room that is free.
To try: a node that has lent room names the borrower in its heartbeats, and the others then check every put of that host.
A thief can also drop copies of its segments, and let repair replace them in others' room. Since [N940](940-n940-third-copies-count-as-a-hosts-use.md) those do not count as its use, so it can repeat that without limit.

## Test

`HostileHost.TakesNoRoomThatAnotherHasReserved` failed without the fix. `LastResort.*` has the limits, and `LastResort.UsesUpTheSharesOnTheOtherNodes` and `LastResort.LetsRepairReplaceTheCopiesThatCount` are expected to fail.

## Cost

A put that takes others' room waits for one more round trip on each of its two nodes. Other puts do not. A reservation and a request for a grant have a new field.
Garbage that a node has yet to drop now counts against the last resort too. So does a share that a host has lost with a pool disk, and could not get back.

## What failed

Nothing that was built. A limit that each node applies alone was rejected on paper: an honest host may store one whole copy on any node, so a thief could do that on all of them.

Two more were rejected on paper.

- Naming the borrower in heartbeats closes only the smaller gap. A host can make a node doubt a segment's partner at any time, so the way through repair stays open, and that has no limit. It would also put a check that has once refused honest writes ([N940](940-n940-third-copies-count-as-a-hosts-use.md)) before puts within a host's own share.
- Keeping repairs out of others' reservations closes that way. But a node cannot tell a copy that a thief has dropped from one that a fault has cost, so honest pages would stay single beside free room. Refused writes are the smaller harm.

## Attack

One new harm, with honest nodes on real processes. After a pool node returns, the third copies that repair has made count as their host's use. In a fully reserved pool, a host at 93% of its quota then had its writes refused until those were trimmed, in four of four runs.
The returning node's reads were slowed, in place of much data. The former build refused none. That is [N940](940-n940-third-copies-count-as-a-hosts-use.md), now fixed.

The same set-up showed an older bug. While that node stays down, the repair has taken half of the reserve before the others' unused reservations. The host then pauses all uploads, and writes are refused although two fifths of the pool are free. That is [N941](941-n941-a-repair-takes-the-reserve-first.md), now fixed.

Six runs of the campaign with a full pool, under kills, lost disks, cuts, drains and retirements, held. Only read: the count of members that have left, and a peer that does not answer. No thief was played.
