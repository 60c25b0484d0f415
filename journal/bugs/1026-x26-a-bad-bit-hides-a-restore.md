# X26: A bad bit in a sole member's database hides a restore

Found by an independent tester (a model) of etcd's members.

## How it showed

After the runbook's restore, one bit flipped in the key of `era`. etcd showed the era from before the restore, and a host's old disk served 64 stale pages of 64.

## Cause

That of [X25](1025-x25-a-damaged-etcd-database-spreads.md). A sole member has nobody to compare with.

## Fix

The checks of [entry 1570](../1570-checking-an-etcd-database.md) need no other member. A sole member refuses a damaged database and leaves it as it is.

## Test

`damaged_disk_test.SoleMember.test_it_refuses_a_database_that_shows_the_era_from_before_a_restore` fails on 0.2.0. The finding had no script.

## Cost

A sole member with a damaged database stays down until an operator restores or empties it. A disk or backup of an earlier release has no checksum. Its keys are checked only if its log still goes back to the first entry, and otherwise only its structure is.

## What failed

Nothing.
