# K104: A late member that is killed as it makes its first log never starts

Found by a reviewer (a model), from reading.

## How it showed

It was what [N946](946-n946-a-kill-during-the-first-start.md) had left. With a log that the test had cut to that state, a member of 0.2.0 did not answer in 120 s.

## Cause

A late member let etcd write its first log in place, and etcd never completes a log without entries.

## Fix

That of [X29](1029-x29-the-first-start-file-lets-an-empty-member-vote.md). A late member copies a disk, and installs it in one step.

## Test

`founding_test.Founding.test_a_late_member_joins_although_its_first_log_has_no_entries`.

## Cost

None.

## What failed

Nothing.
