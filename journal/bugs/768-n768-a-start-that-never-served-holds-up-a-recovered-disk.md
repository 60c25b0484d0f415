# N768: A start that never served holds up a recovered disk

Found by the simulator's random seeds.

## How it showed

In seed 38200944 with `--mixed`. A host had recovered and served. After a plain restart it waited for an operator, saying that it had "since served from a copy of this disk with other last writes". It had not.

## Cause

An earlier start, on another disk, had taken incarnation 2 and recorded itself in etcd as *shown* ([N810](810-n810-two-copies-differ-in-an-unanswered-write.md)), but never reached the pool. etcd was restored, and the recovery took incarnation 2 again, with fewer commits.
Then etcd was restored to the backup that it had abandoned. The earlier start now had the higher counter, and so looked like the later run.

## Fix

A host passes over such a record if it is from the incarnation of the host's own recovery, names a last change from before that, and is in no manifest although a majority of the pool has answered.
That start was a reboot, and a reboot puts its counter into the manifest before it serves.

## Test

`RecoveredDisk.WaitsForNoStartThatOnlyAnAbandonedBackupKnows` fails without the fix.

## Cost

None. Until a majority of the pool answers, such a host still waits.

## What failed

On paper: passing over every record that the pool lacks. A restart with the rollback marker may serve before its manifest is stored.

## Attack

An independent tester read the change, and saw its test fail without it, and pass with 13 random streams. Runs of real processes with restores of etcd and returning disks broke no promise, but none of them returned to an abandoned backup. Nothing was found.
