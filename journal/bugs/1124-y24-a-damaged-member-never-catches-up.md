# Y24: A member with a damaged disk never catches up

Found by an independent tester (a model) of etcd's members.

## How it showed

With one bad bit in its log, or two zeroed blocks of its database, a member exited at each of about 20 starts. After a general power cut the healthy two waited for it.

## Cause

The marker covered only the log's last record, and confirmed the disk before anything else was read.

## Fix

Every start checks the whole log, the snapshot and the database (`src/etcd/disk_check.h`). A damaged member catches up as an empty one does. One whose log goes bad in service stops as soon as the others can do without it.

## Test

`damaged_disk_test.OneOfThree.test_it_copies_another_disk_whatever_is_damaged` and `test_also_after_a_power_cut` fail on 0.2.0. The tester's script passes with each option.

## Cost

A start reads the whole disk; see [entry 1570](../1570-checking-an-etcd-database.md).

## What failed

At first a running member with a damaged log stopped only if the others had a quorum. Rebooted ones then waited for its log for ever, which `test_a_log_that_goes_bad_in_service_does_not_keep_the_rebooted_others_waiting` showed.
On paper: taking any etcd that dies early for a lost disk. A busy port would then cost a disk its vote.
