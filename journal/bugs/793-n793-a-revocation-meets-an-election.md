# N793: The revocation of a member fails in the election that it causes

Found by a test that failed during other work.

## How it showed

`keys_test.RevokedMember` failed once on a crowded machine. `keys revoke etcd/2` said that etcd had not answered in time, and asked for `keys publish`.

## Cause

The command tried only once to write the list to etcd, just after it had cut that member off. If the member was the leader, the others are then holding an election. That is from reading; the failed run's logs were not kept.

## Fix

The command keeps trying for 10 s, as it does with each node.

## Test

`keys_test.EtcdReturnsDuringACommand`, which fails without the fix. It uses `keys renew`, which tells etcd in the same way.

## Cost

While etcd is down, the command takes 10 s longer to fail.

## What failed

Nothing.

## Attack

Read: repeating the write is safe, since each attempt reads etcd's list again and only adds revocations. The new wait comes after the nodes have been told and the member has been removed, so it delays neither.
The command's earlier question to etcd, for a later key, is not covered by the new loop; if it fails, the command says so. The test and `keys_test.RevokedMember` were run once more, and passed. No election was forced.
