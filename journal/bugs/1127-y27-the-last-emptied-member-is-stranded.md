# Y27: The runbook's steps for empty disks strand the last member

Found by an independent tester (a model) of etcd's members.

## How it showed

The steps were done on one member after another. The third had joined by itself before it was emptied, and then exited with "has already been bootstrapped" at every start.

## Cause

The file `first_start` made it skip catching up, and run etcd without a log.

## Fix

That of [X29](1029-x29-the-first-start-file-lets-an-empty-member-vote.md). etcd never runs among other members without a log.

## Test

`founding_test.Founding.test_the_last_member_may_be_emptied_after_it_has_joined` fails on 0.2.0. The tester's script passes.

## Cost

None.

## What failed

Nothing.
