# N943: One disk from before a restore of etcd undoes all its later writes

Found by an independent tester of the operator's tools.

## How it showed

With real processes. etcd was restored with `--alone`, or emptied, as the runbook says, and all three members acknowledged a write. Then they rebooted, one of them on a disk from before the restore.
The other two copied that disk over their own. In a cluster without a pool, a host that had rebooted on an old disk then served a stale page. That breaks P6, P26 and P32.
It also happened with no disk put back, if one machine was away during `--alone` and later booted together with the others.

## Cause

Members that have all rebooted take the newest log, by its term and index. A restored etcd went on from its backup's term, and an emptied one from 1. So the former history won if it had seen more elections.

## Fix

A new history begins at a term that is the number of milliseconds since 1970 (`src/etcd/new_history.h`). `--alone` raises the term on its disk before it starts etcd.
After the loss of every disk, a member that finds no other running lets etcd write its first log while nobody can reach it, raises the term, and then starts it for good. The others take that term from it.
A cluster's very first start needs none of this. `tierswap init` now puts a line of text into the file that allows it, and the file that the runbook has an operator create is empty.

## Test

Both tests of `etcd_member_test.FormerHistory` fail without the fix.

## Cost

`--alone` rewrites the member's log once, and needs room for that. The clock must not have gone back to before the former history began.
An operator who copies the file from `tierswap init` a second time, against the runbook, gets no protection.

## What failed

On paper: a stamp for each history beside its log. Members that start for the first time do not share one, so a late starter's empty log would win.

## Attack

Not attacked yet.
