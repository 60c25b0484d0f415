# X27: Two old etcd disks pass for a cold start

Found by an independent tester (a model) of etcd's members.

## How it showed

etcd/2 was down during writes that only etcd recorded. The other two disks then went back or were lost. Only a cold start was noted, and a host's old disk served 64 stale pages of 64.

## Cause

The members had evidence in three forms, and dropped each. They never compared their logs with what was committed. A reboot erased the marker that had shown a disk to be old. And "emptied" counted as a cold start if the log that won already had an era.

## Fix

Members that compare logs note a restore (`src/etcd/lost_writes.cc`) in these cases:

- A committed entry is on no majority.
- A damaged disk had come further than the newest usable log, or that log is known to be old.
- Most disks are lost, or any member has a restore pending.

They tell the running members before they give them a quorum. A disk that is found old gets the file `member/old` at once. "Emptied" always counts as a restore.

## Test

`lost_writes_test` and `founding_test`, all of whose tests fail on 0.2.0. The tester's script passes with each option, and its control is still a cold start. In 26 power cuts under load, of three and of five members, none was taken for a restore.

## Cost

If most members reboot while one disk is old or lost and another lags, that is a restore too, and rebooted hosts wait for an order. The disks then look exactly as they would if the lagging one had gone back as well. The audit's `newest_log_away` is such a case.
Each member that starts emptied now begins a restore of its own.

## What failed

On paper: a restore whenever any disk is lost in a general power cut. Every host would need an order although two disks agree and nothing shows a loss. Two disks that go back to the same entry, beside an empty third, therefore still pass for a cold start.
