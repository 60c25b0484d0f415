# Y28: A member takes another's backup

Found by an independent tester (a model) of etcd's members.

## How it showed

With etcd/1's backup, etcd/0 served under etcd/1's id, and the others never joined. Another cluster's backup was taken too, and copied to all members.

## Cause

Nothing compared the ids in the log with the config.

## Fix

etcd derives the cluster's id and the founders' ids from the cluster's name, so a member derives them too. It looks up a later id in the database's member list. It refuses another's disk, and changes nothing (`src/etcd/disk_owner.cc`).

## Test

Two tests of `rejoin_test.Restore` fail on 0.2.0. The tester's script passes with each option.

## Cost

None. A disk that is copied before its member has applied its own joining names no member, so any member of that cluster takes it.

## What failed

On paper: a file that names the owner. Existing backups would not have it.
