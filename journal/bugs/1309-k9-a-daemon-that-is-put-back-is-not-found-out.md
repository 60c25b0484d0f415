# K9: A daemon that is put back with its machine is never found out

Known since [the ledger](../475-one-ledger-for-each-host.md), which removed the mechanism by which release 0.1.0 noticed it.

## How it showed

A machine returns to a snapshot, with its running daemon, and is cut off at first. Paged guests' swap-outs take its counter past the commit that was lost. When it reaches the others, it goes on serving the old contents of swap disks.

## Cause

A head counted as another history's only if it had got further than the disk.

## Fix

The daemon remembers the last 16 heads that it has sent to the root, and to each node. Nobody copies heads, so any other of its own epoch is from an undone future. The daemon then stops, and the next start treats the disk as one that has served from an old copy. The list is in memory, so no format changes.

This is a fix in part. A daemon that restarts before it reaches anybody has no such list, and is still not found out. Keeping the list beside the rollback marker would mend that, but not a reboot. Until it reaches somebody, the daemon also serves on the lease that was in the snapshot, which is the fault model's third exception.

## Test

`DaemonThatIsPutBack.IsFoundOutThoughItHasPassedTheLostCommit` fails without the fix, with the lost head in etcd and on one witness. `IsFoundOutThoughItRestartsFirst` is expected to fail. The simulator cannot copy a process, so both write the lost head themselves. No real snapshot was tried.

## Cost

An entry in a short list for each head that is sent.
