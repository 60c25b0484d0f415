# K20: A rebooted quorum of etcd waits for the absent member

Known since release 0.1.0.

## How it showed

Two members of three reboot, and the third stays away. They log that they wait for it, and answer nobody.

## Cause

After a reboot a member cannot tell whether its disk is old. The absent one may have the only copy of an acknowledged write.

## Fix

Open. None was tried. It needs evidence from outside etcd, such as the revisions that pool nodes have seen. Without that, `NoEvidence.test_nor_when_all_have_rebooted` rightly demands the same wait.

## Test

`absent_member_test.AbsentMember` is expected to fail. On processes it failed in each of three runs, and passed when the third member returned.
