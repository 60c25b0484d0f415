# N824: A pool node that has its new key, but not the revocations, is refused

Found by a reviewer who attacked another fix.

## How it showed

In the attack on [N791](791-n791-one-number-for-two-pool-nodes.md). A pool node got only its new key and certificate, as `keys revoke` says, and started after a reboot while etcd was down. When etcd was back it stopped, three times in three, and said that another node had its number. Its next start succeeded.

## Cause

The check read the node's own `ca.crl`, and raced with the task that updates that file from etcd.

## Fix

Before it refuses, the check reads etcd's revocations too.

## Test

`second_folder_test.SecondFolder.test_nor_is_one_that_got_only_its_new_key_and_starts_before_etcd`. It fails without the fix.

## Cost

One more read of etcd before such a refusal.

## Attack

Read only. Revocations from etcd count only with the authority's signature. Read, and not shown: after a restore of etcd from before the revocation, neither list has it, so such a node may still stop until somebody has put it back.
