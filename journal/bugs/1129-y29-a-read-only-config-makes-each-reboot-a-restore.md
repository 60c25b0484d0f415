# Y29: With a read-only config folder, each reboot of a member is a restore

Found by an independent tester (a model) of etcd's members.

## How it showed

One member's `/etc/tierswap` was read-only. Its reboot began an era after a restore, and after a power cut the host waited for an order. With an empty disk the member exited at every start.

## Cause

The failure to delete `first_start` was ignored, and the file beside a disk meant a restore. The deletion was not synced either, so a power cut could have brought the file back.

## Fix

A founder deletes the file and syncs its folder before it runs etcd, and refuses to found if it cannot. A member that has a history, or finds one on another member, ignores the file and warns that it is there.

## Test

`founding_test.Founding.test_a_file_that_cannot_be_removed_forbids_a_first_start_and_no_other` fails on 0.2.0. The tester's script passes with each option.

## Cost

A majority of the members must be able to delete the file at the first start.

## What failed

Nothing.
