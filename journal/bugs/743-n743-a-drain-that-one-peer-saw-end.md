# N743: A drain that only one peer saw end never ends again

Found by the simulator's random seeds.

## How it showed

In about one of 500 seeds that restore etcd beside lost disks. A draining node waited for good to hear one peer, and another node that had lost its disk waited for it.

If the drained node had been stopped, a node that had rebooted or lost its disk waited for it instead, until the operator ran `pool rm`.

## Cause

The node had marked itself as left, and etcd was restored before anyone but one peer had read that. That peer refused the node from then on, and one peer does not outvote etcd.
After a reboot or a lost disk, the node had to hear every peer before it could finish its drain again.

## Fix

**If the node runs, it drains again.**

- One peer's report, with the operator's signed order, is enough for etcd to list the node as draining.
- While etcd lists it so, a peer that has seen it leave answers it again, and takes over its segments and catalogs. That peer still counts on it for nothing, and takes no host's put through it. A retired node is never answered.
- The node does not wait for a peer that still says it has left. It hands over all that it has, and waits for the others.

**Open if the node is gone,** and only one peer remembers its drain. A node that has rebooted or lost its disk then waits for it, until the operator runs `pool rm`, as the runbook says. Nothing is lost.

## Test

`ForgottenEndOfADrain.ANodeThatRebootsOrLosesItsDiskDrainsAgain`, `EvenIfItIsAWitnessOfATerm` and `OrOneOfTheOnlyTwoNodesThatStay` each fail without their fix. `KeepsNoRebootedNodeWaitingForOneThatIsGone` is expected to fail.

The simulated operator removes a drained node only while exactly one pool node remembers its drain. It used to do so after any restore.

## Cost

Between a restore of etcd and the end of the second drain, the key of a drained node can do to that peer what it can do to the others, which have forgotten the drain.

## What failed

Built and undone, for a node that is gone: the peer showed the leaver's signed departure. Another node accepted that once the leaver had been absent for 10 s, unless etcd or its own records showed a later incarnation.
The waits ended, and 500 seeds and 300 with `--mixed` passed. But `DrainedNodeThatRanAgain.NorThenOnTheWordOfOnePeer` failed. There the leaver comes back on an empty disk and shares a catalog, its partner loses its disk, and etcd forgets both.
The partner then called itself caught up without that catalog, so a recovery would have served stale pages ([N910](910-n910-a-drained-node-that-ran-again.md)).
All that runs holds the same as if the leaver had never come back, so no rule can end the one wait without ending the other.

On paper: not counting that peer among those that must know the term. One node might then be the only one to know it.

## Attack

Of the first fix, by which the node does not wait for that peer, read: only a refusal of the caller itself sets the mark, since a retired host's put gets another code, and any ordinary answer clears it.
Run: 400 seeds with `--mixed` showed no stale or lost page, and one drain that did not end, which was not traced.

Of the second drain, read only: the peer keeps no link to the node and takes no host's put through it, so nothing new rests on that node. Nothing was found.

Of the fix that was undone, run with real processes: a host served 64 of 64 overwritten pages stale. One restore of etcd was enough, if the leaver had rebooted once between the backup and its drain. Since the undoing, that host waits.
The same script found [N910](910-n910-a-drained-node-that-ran-again.md) in `pool rm`, which is the remedy for what is open here.
