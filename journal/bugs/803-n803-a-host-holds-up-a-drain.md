# N803: A host's key keeps a drain from ending

Found by the independent check of the promises.

## How it showed

In [the campaign](../680-checking-the-promises-from-outside.md), with `tests/campaign/run.py --seeds 71032 --faults signed-requests,forged-signatures --plan '{"fill":0.7,"flood":false,"pool_nodes":4}'`.
A thief used a host's key for six seconds, and then a pool node was drained. It still had 32 KiB after 150 s, and `status` said that it waited for room on two other nodes, which there was. No page was lost. It breaks P44 and P68.

## Cause

The thief had put different bytes under one segment name, on different nodes. No node can notice that at the time of the put.
Before a node gives up a copy, it compares digests with the other holders, so that a lying pool node cannot pose as one ([S2](552-s2-one-pool-key-harms-any-host.md)).
`Repair::give_up_copy` finds fewer than two equal copies, and keeps its own. But `Repair::hand_over` still counts the unequal ones as holders, and makes no other copy. Those nodes would also refuse one, since they have that name.

## Fix

Open in part.

- A copy that came from the host itself now counts as a holder's, whatever its digest. No pool node can plant such an *original* on another. So if it differs, either the host has sent both, or the copy here is the false one.
- A repaired copy that differs no longer counts as a holder's in a drain, so the node makes further copies on nodes that lack that name.
- If there is no such node, `status` names the segment's host, and says that the copies differ. Adding a pool node, or retiring that host, ends the drain.

**What is left** is that last case, which needs a differing repaired copy on all staying nodes but one. It looks exactly like copies that a pool node has planted, beside which the node must keep its own.
Telling them apart needs the host's signature of every segment's bytes, and a rule for which of two signed contents goes.

## Test

`HostileHost.NorWithTwoSegmentsOfOneName` and `RepairedNamesake.TheDrainNamesItsHostAndEndsOnceANodeIsAdded` failed without the fix. `RepairedNamesake.HoldsNoDrainUp` is expected to fail, but shows only a delay of up to a minute: a staying node has an original, which displaces a repaired copy at the next check.
In `RepairedNamesake.AlsoIfTheHostDropsThatCopy` the drain does not end. That is expected to fail too.

## Cost

A node that lies can pose as a holder by calling its copy an original. It could already do so by reading the segment and sending the right digest.

## What failed

Nothing that was built. Three rules were rejected on paper.

- The draining node's original replaces a repaired copy that differs. A pool node that is broken into can say the same of a forgery, and the holder cannot tell the two apart. One key could then destroy pages.
- It takes the word of two nodes with equal originals. That is safe, but the thief drops one of the two.
- Each node keeps the host's signature of each segment. That takes as much of the reserve as a refill's does, and so would bring [N873](873-n873-signatures-take-the-reserve.md) to every pool of small segments.

None would keep a host's key from holding a drain up, since it can also take the room that the drain needs ([N702](702-n702-a-host-takes-reserved-room.md)). Retiring the host ends both.

## Attack

Only read: a pool node cannot plant an original, since the host's signature of a relayed put covers all of its fields, and a repaired copy never becomes one. A copy with bad blocks still replaces no other.
Drains beside other faults in the campaign, and its scene `drain-of-dead-records`, held on real processes. No thief was played, and nothing was found.
