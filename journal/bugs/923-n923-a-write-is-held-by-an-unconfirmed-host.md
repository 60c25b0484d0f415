# N923: After a restart without etcd, a write can be held and never refused

Found by an independent tester who attacked the fix for [N880](880-n880-an-old-disk-with-its-marker.md), which caused it.

## How it showed

With real processes. etcd was down, a majority of the pool had rebooted, and the host's daemon restarted. Writes with a timeout of 3 s had no answer after 45 s, and `status` did not say that they waited. No page was lost. It breaks P17.

## Cause

The host records no counter until etcd or the pool has confirmed its disk. A node that has rebooted without etcd cannot do that, but it answers pings.
`ProgressRecorder::await_reach` took the pings for progress, although it had sent nothing, so the timeout never began.

## Fix

While the counter is withheld, the wait counts towards the timeout.

## Test

`CurrentDiskOnABranch.RefusesAWriteWhileNobodyCanConfirmIt` fails without the fix. The tester's scenes now get ENOSPC in pools of two and three, and writes resume with etcd.

## Cost

A write with a timeout of less than about half a second can be refused just after the first source has returned.

## What failed

Nothing.

## Attack

The first scene was repeated on real processes: the writes were refused, and taken again once etcd was back. The rest was only read. Nothing was found.
