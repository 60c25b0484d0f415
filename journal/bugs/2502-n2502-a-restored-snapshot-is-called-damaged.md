# N2502: A restored snapshot of etcd is called damaged

Found by an independent tester (a model).

## How it showed

A member's folder came from `etcdctl snapshot save` and `snapshot restore`. The member refused it, even with `--alone`: "the database is damaged: revision 2 is not what the log says". Release 0.2.0 took it.

## Cause

Without a seal, the log must account for the whole database. A restore writes a new log, which only lists the members.

## Options

| Option | Verdict |
|---|---|
| Skip the check for any disk without a seal | It gives up the check of disks from 0.2.0 |
| Skip it under `--alone` | That order must go on refusing a damaged backup |
| Recognise the restore: no seal, keys in the database, and no request in the log | Chosen. A member's own log holds a request before its database holds a key |

Such a disk is *incomplete*. So a start from it counts as a restore, with or without `--alone`, and beside other members it copies one of theirs.

## Limit

A snapshot has a checksum only of its own bytes. Damage that the database had when it was saved is believed. The runbook's copy of the whole folder keeps the seal and the log, and stays the advised backup.

## Test

`snapshot_restore_test` restores a sole member with and without `--alone`, and one of three.
