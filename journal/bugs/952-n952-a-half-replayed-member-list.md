# N952: A half-replayed list of members keeps etcd down

Found by an independent tester of the operator's tools.

## How it showed

One etcd member was down, and the other two restarted at about the same time. In up to one round of seven, one of them waited for the absent member for good, and its log blamed a reboot.

## Cause

For a moment of each start, etcd lists only the members that its replay has reached. A member that asked just then took its own id for void, and never asked again.

## Fix

A member whose disk is current starts as soon as no peer denies its id. The log gives the true reason.

A list that lacks the id counts only while that peer answers. The member also asks that peer for a Raft stream, which etcd refuses as "removed member" only if the id is void: no part of a replay shows a valid id so.
That denial lasts until the peer lists the member, also while it is silent, so two void disks form no quorum after `--alone`. So does any answer that is not known to be harmless.

## Test

`etcd_member_test.CurrentDisks` gives the short list on purpose. Its tests `test_two_restart_while_one_of_them_has_replayed_only_part_of_its_log`, `test_that_one_ends_and_the_third_starts` and `test_likewise_if_it_has_said_that_it_does_not_know_the_member_yet` fail without the fix.
`test_but_not_if_it_has_said_that_the_member_was_removed` shows the denial that lasts. The tester's script passes.

## Cost

One more request after a denial, which relies on etcd's protocol between members.
A peer that ends between the two questions, or that has never known the id, now holds a void disk back only while it runs. That is as if it had ended a moment earlier, before the first question.

## What failed

On paper: letting the third member's list end the doubt. After `--alone` the two void disks list each other, and would form a second quorum.
At first every denial lasted until that peer answered again. If it ended just then, etcd stayed down.

## Attack

Run: 60 restarts of two members after a revocation, which all regained a quorum. The test fails without the fix.
Found: if the peer that denied the id is killed before it answers again, the member waits for it, although the third member starts with a current disk. etcd is down until that peer returns. That happened in both tries.
Only read: void disks after `--alone`.

The case that was found is mended since. A second tester put the new question to a real etcd through 30 stops and kills. Each of its 492 answers was one of the two harmless ones.
After `--alone`, both void disks heard that they were removed. They formed no quorum when the lone member was killed, and rejoined when it was back. Nothing was found.
