# A disk waits for an earlier copy that has run

Found by the simulator's random seeds. The host was right, and the simulator lacked an operator.

## How it showed

In seeds 38101456 and 38104864 with `--mixed`, the cluster did not heal: a host waited for an operator, since "it has since served from a copy of this disk with other last writes".
Seeds 36000429 and 33004224 had ended with the same words on earlier builds, and were not played again.

## Cause

The faults had started the host on a snapshot of its disk, and then on a later one that had a few more commits, which nobody had recorded. That is the wait which P106 promises ([N810](810-n810-two-copies-differ-in-an-unanswered-write.md)), but the simulator expected every cluster to heal by itself.

In both seeds the earlier copy was killed before it served. No host can tell that. The copy must record its run before it serves, and a read changes nothing.
So a power cut just after that record leaves the same bytes everywhere as one just after a guest's first read.

## Fix

None in the host. The simulated operator brings the earlier copy back, as the runbook says, and the host must then serve by itself, under all the usual checks.
It does so only if a fault has put in a copy that is older than the present one and differs from it, after the present one was taken, and a daemon has written to it. Any other such wait still fails the run.

## Test

`ReturningDiskWithAnUnansweredWrite.TheSimulatedOperatorBringsBackOnlyAnEarlierCopyThatRan`. Both seeds pass with this change alone.

## Cost

None.

## What failed

On paper: recording the run later in the start. That shortens the window by a few round trips, and cannot close it.

## Attack

An independent tester read the change to the simulator, and accepted it. The seeds were not played again.
