# N1902: A member's periodic check never reads its drive

Found by an independent tester (a model) of disks and recovery, on real processes.

## How it showed

A bit of the log went bad on one member's drive, and 70 s later on another's. Neither noticed. After a reboot of all three, etcd stayed down (2 runs of 2).

## Cause

The check read through the page cache, which it kept warm itself.

## Fix

It also compares each file's cached bytes with direct reads. If they differ, the member stops once the others can spare it. Its next start [reads the drive](1901-n1901-one-misread-cuts-etcds-log.md), and mends what is damaged.

## Test

`member_drive_test.OneOfThree` waits in vain without the fix.

## Cost

Each check reads the log and the database from the drive, every 10 to 60 s.

## What failed

On paper: dropping the files from the cache. etcd's next append would then write back whatever the drive had returned.
