# Y25: A member that is killed as it rejoins stops etcd

Found by an independent tester (a model) of etcd's members.

## How it showed

After the runbook's restore, the first empty member was killed as it installed its copy. All three were then up for 60 s, and none answered.

## Cause

It had been added as the second voter, so there was no quorum. It then counted two lost disks among the three of its config, and waited for an operator.

## Fix

Lost disks are counted among the voters that the running members list. Each write of two voters is on both, so one of them may be lost.

## Test

`rejoin_test.Restore.test_a_member_may_be_killed_once_it_is_a_voter_and_before_it_has_a_disk` fails on 0.2.0. The tester's script passes with a kill and with a disk error.

## Cost

That case notes one more restore, and needs an answer from every member. If the restored member reboots before another has joined, it needs `--alone` again, as before.

## What failed

Nothing.
