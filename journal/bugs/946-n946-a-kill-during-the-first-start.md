# N946: A member that is killed as it writes its first log never starts

Found by an independent tester of the fix for [N943](943-n943-a-former-history-of-etcd-wins.md).

## How it showed

With real processes. Each member was killed within 10 ms after etcd had made its log, and was started again. In 7 of 7 tries the cluster never came up. Nothing had been written, so nothing was lost. That breaks P24.

## Cause

etcd makes its log first, and writes the list of members into it a moment later. It takes a log without that list for a restart, and never adds it. So the member waited for that list for ever.

## Fix

etcd writes the first log in a folder of its own, `first`, which every first start empties. Only a whole log becomes the member's disk, in one step (`src/etcd/new_history.cc`).

## Test

`etcd_member_test.FirstStart.test_a_kill_while_etcd_writes_its_first_log_is_harmless` fails without the fix. In 14 rounds of the tester's kills the cluster came up each time.
`etcd_member_test.SoleMember` failed until a sole member did the same.

## Cost

None.

## What failed

Nothing. A member that first starts after the others have had a quorum still lets etcd write in place. Such a member has no write of its own, so its data folder can be emptied.

## Attack

With real processes, 80 first starts of two, three and five members all came up. The members started up to 4 s apart, and in most rounds were stopped, killed with or without their supervisors, or rebooted at random moments.
A sole member that was killed as its log appeared never started, in 3 of 3 tries, and did start if it was killed a second later. That case was fixed later. A late third member survived that kill in 3 of 3 tries.
Of the systemd unit's restrictions only `NoNewPrivileges` was run. The rest was read: a first start needs no folder that the unit keeps from it.
