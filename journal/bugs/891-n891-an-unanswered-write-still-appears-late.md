# N891: An unanswered write still appears late

Found by a reviewer who attacked another fix.

## How it showed

In two scripts, while attacking [N810](810-n810-two-copies-differ-in-an-unanswered-write.md). A host's disk commits a write that is never answered. The host serves from a copy that lacks only that write, and then from the original, which does not wait for an operator.

1. One pool node of three has recorded the write, and is down during the run on the copy. A page that a guest has freed on the copy then holds the write.
2. The write is the first change since a recovery. A guest reads the page's earlier contents from the copy, and then the write. That breaks P11. The simulator's model does not object, since it leaves such a write in doubt.

## Cause

In the first case the write counts as a change that is later than the copy's run, and that turns the check off.
In the second the copy is still a stand-in, which records nothing as shown. It was assumed to have no page that is being changed, but the write began after the copy was made.

## Fix

A recorded change no longer turns the check off. One that is later than the copy's run makes the original old anyway, and an earlier one is exactly what the copy went without.
And a disk that reboots names its own last change, not a later one that it hears of. Otherwise the copy would claim to show the write once it had heard from that pool node.

A stand-in that has rebooted puts its counter into a second field of its record and its manifest, with the incarnation of its recovery (`host/recovery/shown.h`). Only a disk whose last change is from that incarnation or a later one waits for it,
so the disk that it stands in for does not. A later stand-in passes the earlier incarnation on, until a change is recorded.

N810 had also suspected a restart with the rollback marker. A script shows no bug there. The marker lists the write as unrecorded, so the copy shows that page only after a second commit, which it has recorded.
The original is then behind the marker, and needs etcd and a majority of the pool. In case the copy's manifest has not reached those, it also waits for a counter of its own incarnation that lacks its last change. `WaitsForACopyOfARecoveredDiskThatHasOnlyRestarted` fails without that.

## Test

In the suite `ReturningDiskWithAnUnansweredWrite`, these fail without the fix: `UndoesNoFreeThoughOnePoolNodeHadRecordedIt` and `DoesNotShowItAfterACopyOfARecoveredDiskHasNot`, which first showed the bug, `UndoesNoFreeThoughTheCopyHasSinceHeardOfIt`
and `WaitsForACopyOfARecoveredDiskAfterAnotherStandIn`. `UndoesNoFreeThoughBothStartsAreRestarts` passes without it too. `DoesNotWaitForAStandInThatHasRebooted` checks that the host's own disk still comes back by itself.
`OnlyTheOriginalWaitsWheneverARebootOfTheCopyEnds` cuts the copy's start short at ten moments.

## Cost

One field each in a host's journal, record and manifest. The original waits for an operator in these cases too, and nothing is deleted. So it does if the copy's start told etcd of itself, but ended before it served.

## What failed

On paper: one field for both kinds of copy. It would make the real disk wait for its stand-in, if its first write after a start was unanswered.

## Attack

Run with real processes: a write was committed on a disk that hung, and never answered. The host served from a copy without it, and then started on the original. The original did not serve, in all five variants: with and without one pool node that could hear of the write,
each with and without an earlier recovery, and with a second stand-in in between. In about 200 spells on an empty disk or an exact copy, with reboots and kills, the host's own disk never waited for an operator. Nothing was found.
