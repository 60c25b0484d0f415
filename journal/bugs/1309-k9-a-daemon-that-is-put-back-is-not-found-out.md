# K9: A daemon that is put back with its machine is never found out

Known since [the ledger](../475-one-ledger-for-each-host.md), which removed the mechanism by which release 0.1.0 noticed it.

## How it showed

A machine returns to a snapshot, with its running daemon, and is cut off at first. Paged guests' swap-outs take its counter past the commit that was lost. When it reaches the others, it goes on serving the old contents of swap disks.

## Cause

A head counted as another history's only if it had got further than the disk.

## Fix

The daemon remembers the last 16 heads that it has sent to the root, and to each node. Nobody copies heads, so any other of its own epoch is from an undone future. The daemon then stops, and the next start treats the disk as one that has served from an old copy.

That list is in memory. So while etcd or a majority of the witnesses is out of reach, each commit of pages also notes, for the root and for each node, the range of commits that were never sent there. A head of that run within its place's range is from an undone future too, which a restart or a reboot can see. This needs disk format 8. Keeping the list beside the rollback marker would not have outlasted a reboot.

Two cases are left to the fault model's third exception. Until it reaches somebody, the daemon serves on the lease that was in the snapshot. And it is not found out if it passes the lost commit before it has noticed whom it cannot reach, or only with its last commit, and then restarts.

## Test

`DaemonThatIsPutBack.IsFoundOutThoughItHasPassedTheLostCommit` fails without the fix, with the lost head in etcd and on one witness. `IsFoundOutThoughItRestartsFirst` failed until the disk noted the range, which `IsFoundOutThoughItRebootsFirst` also needs. The simulator cannot copy a process, so they write the lost head themselves.

## Cost

An entry in a short list for each head that is sent, and some 50 bytes in each commit of a host that is cut off. After a failure of etcd, the root is read before it is written.

## What failed

The first fix kept one range for all places, and the ranges of four runs. An independent tester (a model) tried real snapshots, with QEMU's `savevm` and `loadvm`, and got a stale page in two ways.

- The cut-off daemon reached one witness that had missed the lost write, and then restarted. A head that went to any node ended the one range. Now each place has its own: `IsFoundOutThoughItReachesAWitnessThatMissedTheChange`. The same mistake hid a daemon that reached only etcd: `IsFoundOutThoughItReachesAnEtcdThatMissedTheChange`.
- It restarted five times while cut off, and the oldest range was dropped. The ends of runs went likewise after 16. Now the timeline is shortened only once a run has heard the root and a majority, or after 1,000 restarts without that: `IsFoundOutThoughItRestartsManyTimes`.
