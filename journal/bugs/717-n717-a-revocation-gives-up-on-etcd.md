# N717: A revocation gives up on etcd at once

Found by an independent tester of the fix for N706.

## How it showed

`keys revoke` failed if etcd had no quorum for four seconds, although etcd was back before the command ended.

## Cause

It asked etcd only once whether another copy of the folder had given the holder a later key. Reading the code showed a second flaw: it then told etcd of its own new key, and so overwrote the record that a repetition of the command needs to find that later key.

## Fix

If etcd does not answer, the nodes are told first, and the question is repeated for 10 s. If it stays unanswered, the command fails and leaves etcd's records alone.

## Test

`keys_test.EtcdReturnsDuringACommand.test_so_does_a_revocation`. `keys_test.TwoFolders.test_nor_does_its_revocation_if_etcd_returns_just_too_late_to_name_that_key` has the second flaw, and fails if the command tells etcd all the same.

## Cost

None.

## What failed

Nothing.

## Attack

On real processes, a revocation succeeded beside an etcd that was paused for 6 s. With etcd paused throughout it failed after 24 s and said what to do, and its repetition succeeded. The test fails with the former build. The second flaw was only read.
