# N610: A restored etcd makes spaced losses look like a joint one

Found by a developer, while working on another fix.

## How it showed

By reading, while mending W10, and then in a script. Two pool nodes lose their disks in turn, with repair in between, and the first stays away until the second is emptied. etcd is restored from before the first loss. A host that loses its disk too, before it has written another catalog, then waits for an order to discard its pool pages, although they all survive. Nothing is deleted without that order, and no page is stale.

## Cause

Only the node that made a hand-over, and etcd, keep the record of it ([131](../131-catalogs-are-repaired-too.md)).

## Fix

Open. A fix was built in three forms and undone; see below. Witnesses could keep hand-overs as they keep terms, but no such record can be believed. Take nodes X, Y and W, where Y is absent and X has handed their catalogs to W, and three runs:

1. X and Y lose their disks, etcd is restored from before the hand-over, and a host loses its disk. This is the bug.
2. W is cut off. X loses its disk, and etcd is restored. Y returns, and the host overwrites a pool page with X and Y. Then everything happens as in 1, and W is back.
3. Y was down for a moment only, and nothing was handed over. W is cut off, X loses its disk, and the host overwrites a pool page with X and Y. etcd is never restored.

Up to the overwrite, X, Y and etcd hold the same in 2 as in 3, and promise 3 forbids a refusal in 3. So the overwrite succeeds in 2 as well. Its only records are on X, Y, the host and etcd, and they are all lost.
Then W's disk and etcd are the same after 2 as after 1, whatever W has recorded. A recovery that goes ahead in 1 therefore serves a stale page in 2.

So a fix must refuse the overwrite in 2, and therefore in 3. That is not enough, since X can also forget its bar without losing its disk:

4. As 2, but X reboots on a disk from before the hand-over.
5. The power of the whole pool fails for 30 s. X and Y return on their own disks, W does not, and the host overwrites a pool page. Nothing was handed over, lost or restored.

Up to the overwrite, X, Y and etcd hold the same in 4 as in 5, and what survives 4 is what survives 1. So **any fix serves a stale page in 4, or refuses catalogs after a plain power cut, as in 5.**
A third record ([N617](617-n617-a-moment-old-disk-beside-an-empty-one.md)) changes none of this, even if every catalog waits for one. With W away only etcd can take it, and the second restore loses it.

## Test

`PoolWitnessInTurn.SpacedLossesCostNoPoolPageThoughEtcdForgetsTheHandOver` is run 1, and is expected to fail. `PoolWitness.AHandOverThatItsMakerForgotAndOutlivedProvesNothing` is run 2, in which the host must wait.
`NorDoesOneThatItForgotByGoingBackToAnOldDisk` is run 4, and `TwoNodesThatReturnFromAPowerCutTakeOverwritesWithoutTheThird` is run 5.

## Cost

None.

## What failed

This was built: each node tells its peers of its hand-overs, they journal them, and a node takes its own back from their reports. The three forms differ in which node shares no catalog
until it has heard every member that it had not replaced.

| Who refuses | Run 1 | Run 2 | Run 4 | Run 5 |
|---|---|---|---|---|
| Nobody | The host recovers | **A stale page** | **A stale page** | The overwrite succeeds |
| A node that has lost its disk | The host recovers | The overwrite is refused | **A stale page** | The overwrite succeeds |
| That, and a node whose disk is unconfirmed after a reboot | The host recovers | The overwrite is refused | No stale page | **The overwrite is refused** |

The first two turn a wait into a wrong answer. The third gave none, and passed 100 seeds. But a host needs a catalog to start after a reboot, so that form also **kept hosts from starting**
in a pool of three with one node down and another rebooted: `PoolRollback.AHostStartsAgainIfItLosesPowerWhileStartingWithOneNodeDown` and `AHostStartsIfANodeThatRebootedLongBeforeRestartsItsDaemon` failed.
That takes two ordinary faults and stops every VM of the host, local pages included, until the node is back or an operator steps in. The bug takes three lost disks and a restore of etcd. So the fix was undone.

On paper, by run 2 or a variant of it:

- Believing a witness's copy if its node has signed it.
- Believing it only if the node's next incarnation follows the last that the witness heard. The second restore hides the one in between.
- Letting Y vouch that it was never absent, so that fewer overwrites are refused. It cannot tell its own absence from a moment in which both others were down, and that is run 3.

## Attack

Read only. The argument holds, also with third records. But it showed a choice, not that no fix exists: a node that has lost its disk could share no catalog until every other member has answered it.
That fix was then tried, which showed run 4.

A second reviewer built the attempt, and ran the four scripts and the two tests of a host's start with each of its three forms. Every cell of the table came out as written, and only the third form kept hosts from starting.
Runs 4 and 5, read: the argument holds. It leaves out the host, which could have seen Y's absence, but the host may be down until the overwrite in both runs.
Marking a restore in etcd would not tell them apart either, since a sole member that reboots on an old disk, or an external etcd, goes back unmarked.
