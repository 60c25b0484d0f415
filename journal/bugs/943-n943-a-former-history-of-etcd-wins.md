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
At every first start, the cluster's very first included, a member lets etcd write its first log while nobody can reach it, raises the term, and then starts it for good.
Only a member that finds that the others have had a quorum starts at term 1, and takes the term from them. A sole member needs none of this.

## Test

The first two tests of `etcd_member_test.FormerHistory` fail without the fix. `etcd_member_test.FirstStart` has the cases under Attack.

## Cost

`--alone` rewrites the member's log once, and needs room for that. The clock must not have gone back to before the former history began.
That now holds for the clock at the cluster's very first start too: if it was far ahead then, a restore has no protection until that time has come.
A first start needs hard links and an exchange of folders in the data folder, as catching up always has. On a busy machine, `tierswap up` with three members took 0.25 s longer in memory (3.0 s against 2.7 s, medians of 30 starts), and no longer on a disk (32 starts).

## What failed

On paper: a stamp for each history beside its log. Members that start for the first time do not share one, so a late starter's empty log would win.

The first fix raised the term only if the file that allows a first start was empty, and only on a member that found no other running.

## Attack

With real processes. The first fix had three holes, which are closed:

- The tester who found the bug lost the same writes if the file had any text, as after `echo` or a second copy from `tierswap init`.
- A second tester killed the first member to start before any election. The other two then began at term 2.
- That tester also found [N946](946-n946-a-kill-during-the-first-start.md).

The second tester wrote those changes. After them, 62 new clusters of three members and 30 of one all started, and the first tester's scene passed.
A third tester then ran [80 first starts](946-n946-a-kill-during-the-first-start.md#attack), most of them with kills, and each began at a raised term. A wrong clock and a power cut during a first start were not tried.
