# Y26: `--alone` cuts a damaged log, and etcd takes no writes

Found by an independent tester (a model) of etcd's members.

## How it showed

A backup had one bad bit in its log. `--alone` cut 995 entries off, and the member then took no write for 60 s.

## Cause

That of [X28](1028-x28-a-damaged-log-passes-for-whole.md). The database was then ahead of the log, and etcd skips entries that it has applied.

## Fix

`--alone` refuses a damaged disk before it changes anything. etcd also drops the entries that are not marked committed at such a start, so those that the database has applied are now marked first.

## Test

`damaged_disk_test.SoleMember.test_it_refuses_a_damaged_backup_and_takes_a_good_one` fails on 0.2.0. The tester's script passes. The marking comes from reading etcd, and has no test of its own.

## Cost

A backup with one bad bit in its log cannot be restored.

## What failed

Nothing.
