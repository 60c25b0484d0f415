# N944: A member's disk from before etcd was emptied passes its rollback marker

Found by an independent tester of the operator's tools.

## How it showed

With real processes, and no reboot. After etcd had been emptied, one member restarted on its disk from before. It voted at once and won, and all three members then answered with a former value. After a restore, the member that had run `--alone` stayed down in the same case. That breaks P32 and P24.

## Cause

The marker is a hash of the log's owner and an offset. A first start gives a member the same ids again, and `--alone` kept them. So the former, longer log seemed to be ahead of the marker.

## Fix

A marker that was written after etcd had stopped now confirms only a log of exactly that length. Any other disk catches up first. The fix for [N943](943-n943-a-former-history-of-etcd-wins.md) also gives most such logs a new owner's nonce.

## Test

`etcd_member_test.FormerHistory.test_nor_if_that_member_was_late_for_the_former_history_too` fails without the fix. Both of the tester's scenes pass.

## Cost

None.

## What failed

Nothing.

## Attack

With real processes, and one member of three down, the other two were stopped or killed 20 times under a load that filled seven log files. Each came back at once, and none took its own disk for another. Nothing was found.
Since a very first start gives a log a nonce too, only a member that was late for both histories still meets this case. The first test passed without the fix from then on, so the one named above was added.
Only read: a former log that ends at exactly the marker's offset, under the same owner, would still pass.
