# N910: A drained node that ran again is dropped with its catalogs

Found by a script, while mending [N743](743-n743-a-drain-that-one-peer-saw-end.md).

## How it showed

A node has drained, and two peers know that. While both are down, etcd is restored from before the drain, and the node starts on an empty disk. It shares a catalog with a fourth node, which has missed the drain, and stops.
That partner loses its disk, and the two peers return. The partner called itself caught up without the catalog. By reading, a host that lost its disk then would serve stale pages.

## Cause

Two peers outvote etcd about a drain, and a node that has drained is taken to have handed everything over. That was true only of its earlier run.

## Fix

A node signs its *departure*, with its incarnation, when it marks itself as left. Its peers journal that, and add it to their reports. If etcd has issued the node a later incarnation, the reports only bring back the order to drain.
The node is then waited for, and drains again. `pool rm` makes the same check: it removes such a node only with `--force`, and then counts it as a lost disk.

A restored etcd issues numbers again, so the number alone is not enough. A pool node's record in etcd also lists its last 32 starts, each by a random number, and the departure repeats that list.
The drain is believed only if the departure names the last start that etcd shows. A report without a departure is not believed. `pool rm` takes the departure from the status of the node that remembers, which may not reach etcd.

**Open** if etcd is restored once more, and so forgets the later run too. Unless a peer that heard that run has kept its disk, all that runs then holds the same as if the node had never come back. Such a peer is not asked. An operator's `pool rm` is believed too.
So do not start a drained node again: disable its service when its drain ends.

## Test

`DrainedNodeThatRanAgain.IsNotDroppedOnTheWordOfTwoPeers` and `ForgottenDrain.TheRemovalDoesNotTakeANodeForDrainedThatHasRunSince` fail without the fix.
So do `NorIfItsNumberWasIssuedBefore` and `NorIfThatRunHasANumberThatWasIssuedBefore` without the list of starts. `NorIfTheNodeThatRemembersIsCutOffFromEtcd` covers the status, and `IsToldFromOneThatOnlyRebootedBeforeItsDrain` the other side.
`NorIfEtcdForgetsThatRunToo` is expected to fail. So is `NorThenIfAnotherPeerHasHeardThatRun`, in a pool of five.

## Cost

A member's record in etcd has two new fields, and each node keeps one more signature for each member that has drained. While etcd has forgotten a drain, each reading of the members takes one more call, until `pool rm`.
If the drained node was started again and is then stopped for good, a node that has forgotten the drain waits until the operator starts it or runs `pool rm --force`.
The same wait can follow although the node never ran again: if etcd is restored to a backup from a history that an earlier restore had abandoned, or from more than 32 starts before the drain. About one in 80 seeds with `--mixed` meets the first.
A disk record and a departure grow by up to 128 bytes, and a pool node's status has a new field.

## What failed

For a second restore, built and undone: never believing a drain that etcd has forgotten. `NorIfEtcdForgetsThatRunToo` passed. But the drained node then counts as a lost disk, so three tests of a forgotten drain failed:
after one restore, one lost pool disk and the host's, the host could not get its pool pages back, although all had survived. The bug takes those faults, a second restore and a start of the drained node.
In that test only the node, its partner, the host and etcd have heard of the later run. The node stays down, and the other three lose what they heard.
So the two runs look the same to everything that answers, and no later rule can serve the one and refuse the other. That leaves refusing the catalog beforehand. On paper:

- Keeping the node from sharing a catalog until it has heard every member. It can also forget its drain by going back to an old disk, so that must hold after any reboot. [N610](610-n610-a-forgotten-hand-over.md) tried that, and it kept hosts from starting.
- Refusing it only while no third node has heard the run. A pool of three could then overwrite no page after a reboot while one node is down, which [N617](617-n617-a-moment-old-disk-beside-an-empty-one.md#what-no-fix-can-cover) rules out.

That argument does not cover a second peer that has missed the drain too, has heard the later run, and keeps its disk. For that case, built and undone: an emptied node admits a loss if a peer reports an incarnation of a drained node above its departure's.
It did so in `NorThenIfAnotherPeerHasHeardThatRun`. But it also did after a mere reboot of the drained node, if one peer was cut off from etcd meanwhile, and the peer keeps that record for good (`CostsNoCatalogIfItOnlyRebootedAfterItsDrain`).
By reading, a recovery would also have to count the drained node as a lost disk. One lost pool disk and the host's would then cost the pool pages, with no restore of etcd at all.

**One fix is left for that case, and was not built:** a node could sign, with each incarnation, whether it knows of its own drain. Its peers, a catch-up, a recovery and `pool rm` would all have to go by that. It would not help `NorIfEtcdForgetsThatRunToo`.

## Attack

Run, with real processes: `pool rm` lacked the check, and ended the new wait with 64 stale pages of 64. And a report had room for only two departures, so a third drained node was dropped unchecked; now each names its incarnation. Both fixes held, but `pool rm` still gave stale pages if the node that remembers did not reach etcd.
A number that was issued again gave stale pages too, with one restore and no operator, in a pool of four whose drained node had rebooted once after the backup.
With the list of starts, the host waits in both of those scripts, and `pool rm` asks for `--force`. That was repeated by another tester, who then looked for needless waits. There was none if the node had restarted and rebooted between the backup and its drain, and rebooted after it.
After 33 restarts, the wait that is listed under Cost showed: an emptied node did not catch up, and `pool rm` asked for `--force`. Restarts of the daemon count, so a node that keeps crashing before its drain gets there. No page was wrong.
