# The ledger was built, and at first kept out

One ledger for each host was to replace [the recovery of 0.1.0](688-recovery-in-release-0-1-0.md). It ran in commit 42892d30, but had passed none of its four gates: 60,000 mixed seeds, the audit, 50 campaign runs and an independent attack. So it stayed out of the tree.
This page records that state. [489](489-a-restore-that-nobody-announces.md) and [490](490-the-ledger-under-60000-seeds.md) say what became of it.

## What blocked the gates

1. **A restore of etcd that nobody announced gave stale pages that 0.1.0 did not.** Eight scripted tests ([482](482-the-pools-tests-under-the-ledger.md)) were changed to announce it, and an independent review refused that.
2. **`trust-catalog` could bring back a freed or overwritten page, and did not say so.** In mixed seed 50026 (at 08904d39) only etcd recorded a free. It was restored, and the host lost its disk.
3. **Two tests of `OldDiskOnABranch` read a stale page, and were removed** ([476](476-the-hosts-tests-under-the-ledger.md)).
4. **No changed or removed test had had its independent check.**
5. **Two failures at 1f904989 had not been looked into:** plain seed 378, and a test that failed with the change of [451](451-leaving-hot-pages-mapped.md).

## Figures

All are from a shared machine with a load of about 100 on 32 cores.

| Aim | State |
|---|---|
| Under 4,000 lines | Missed: 4,621, in place of about 6,700 |
| Commit p99 under 5 ms at 50 hosts a node | Not shown. One run with 32 hosts and 4 nodes saturated its cores. A scripted test shows that a change involves 4 of 8 nodes |
| Cheaper writes | Not shown: the runs differ more than the two protocols do |
| Thousands of seeds | Missed. At 1f904989, 500 of 500 mixed seeds pass, and 399 of 400 plain ones |
| Unit and scripted tests | At 1f904989, 982 of 1,475 were run, and one fails |
| Tests of processes | 18 modules pass, among them swap disks, memory guests, restores, eras, the lease and the operator's commands. So does `last_release_test`, which interrupts an upgrade under running guests. That was before the last merge |

The last thousand or so seeds still found a loop without end in the host, and a wait that named the wrong reason. Both were mended.
