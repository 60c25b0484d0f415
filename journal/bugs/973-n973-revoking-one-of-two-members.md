# N973: Revoking one of two etcd members takes etcd down

Found by an independent tester of the operator's tools.

## How it showed

`keys revoke etcd/1` in a cluster with two members left etcd without a quorum in two of three runs, and repeating the command could never succeed (P72, P101). No page was lost.

## Cause

One of two members cannot commit a removal once it refuses the other, so the command removes the member first and hands over the list afterwards.
In between, the removed member exited, was restarted by its unit, and added itself again with the old key. The list then left two voters, one of them refused.

## Fix

The revoked member gets the list before it is removed, and a member never adds itself with a certificate that is on its own list.
Both steps come before the command writes the list into the folder, from which the other member may be running.

## Test

`revoked_address_test.TwoMembers.test_the_revoked_one_does_not_add_itself_before_the_other_refuses_it` holds the command between its two steps, and fails without the fix. The tester's script passes.

## Cost

With two members the command takes a moment longer, or waits some seconds more if the revoked one is down.

## What failed

The first fix told the revoked member after the list was in the folder. A member that ran from that folder then refused the other before the removal, and the tester's script failed every time. `test_so_it_does_if_it_runs_from_the_operators_folder` keeps that case.

A thief's own program can still add itself in that moment, and a member that is down cannot vote for its removal. Either can keep one of two members from a quorum anyway. The runbook now says how to go on.

## Attack

The three tests with two members were run again, and pass. Only read: a command that is cut short after it has warned the member can be repeated. Nothing was found.
