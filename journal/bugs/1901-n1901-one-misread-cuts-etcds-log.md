# N1901: One misread cuts the end off etcd's log

Found by an independent tester (a model) of disks and recovery, on real processes.

## How it showed

The power failed just after a write that only a sole member of etcd had recorded. At the next start its drive read the log's last sectors as zeros, once. The host came back on an old disk, and served the page's earlier version with a clean status, in 6 of 7 runs. 0.2.0 did too.

One misread elsewhere made every later start refuse a disk that was whole.

## Cause

A start read each file once, through the page cache. Zeros at the end pass for a torn write, and the cache kept the wrong bytes for the next start. X20 and Y21 were the same mistake in the other daemons.

## Fix

A start drops each file from the cache and reads it, until two reads in a row agree. The checks and etcd then both read that version from the cache.

## Test

`member_drive_test.SoleMember` gets the earlier value without the fix.

## Cost

Each start reads the member's files twice. Two equal misreads in a row are still believed: in etcd's log, nothing tells them from sectors that were never written.

## What failed

On paper: direct reads for the check alone. etcd would then start from a read that nobody has checked.
