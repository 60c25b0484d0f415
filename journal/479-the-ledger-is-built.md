# The ledger is built, and does not run yet

One ledger for each host is to replace [the recovery of 0.1.0](688-recovery-in-release-0-1-0.md). [`lab/spec/ledger.md`](../lab/spec/ledger.md) has the protocol, and `ledger.pml` the model, with a planted flaw for each of its 32 rules.
In commit 42892d30 it runs, and the former protocol is deleted. Journal pages 475, 476, 481 and 482 there have the designs, and every test that changed or went.
It replaces the protocol here only after four gates: 60,000 mixed seeds, the audit, 50 campaign runs and an independent attack. None has been run.

That commit is in the history, but none of its changes is in this tree: the merge "Keep the ledger in the history" took nothing from it. To go on, where `M` is that merge:

    git switch -c ledger 42892d30
    git merge M^ && git merge -s ours M && git merge main

## What blocks the gates

1. **A restore of etcd that nobody announces gives stale pages that 0.1.0 did not.** Eight scripted tests (482) play one beside a lost host disk and a lost or old pool disk. They were changed to announce it, and **that change is not accepted.**
   Pool nodes used to copy what only etcd had, and a recovery heard them all. Now it trusts a root that looks current. Two ways out, both untried:
   a recovery hears every pool node and needs an order whenever any witness is lost or has rebooted, or witnesses copy each host's sealed root from etcd, so that an older one shows.
2. **`trust-catalog` can bring back a freed or overwritten page.** In mixed seed 50026 (at 08904d39) a host was cut off from the pool, so only etcd recorded a free. Then etcd was restored, and the host lost its disk. The host waited for an order, got this one, and served the freed page.
   The simulated operator now discards pages there, as it did after a lost refusal, and the runbook names the condition. That changes a check, and has had no independent review. A real operator may not know that the condition holds.
3. **Two tests of `OldDiskOnABranch` read a stale page, and were removed** (476). The rollback marker goes back with the disk, which is the fault model's third exception. Ten tests of a daemon that is put back with its memory went for the same reason. 0.1.0 passed them all.
4. **No changed or removed test has had its independent check.** Check first the promises that became waits:
   - After a general power cut or a cold start of etcd, a rebooted host waits for every pool node.
   - A host that is down while most of its witnesses drain or lose their disks needs an order.
   - An overwrite of a pool page that is in flight when etcd and the third witness fail waits, where it was refused. In a pool of two, etcd alone is enough.
   - A recovery from what 0.1.0 left needs an order.
5. **Two failures at 1f904989 have not been looked into.** Neither reports a wrong page.
   - Plain seed 378: `host/1 stopped without cause: another daemon has taken over this host's VMs`.
   - `GuestPage.UnchangedPagesWithGoodCopiesAreNotWrittenAgain` keeps 10 copies, and expects more than 16. That commit still has the change of [451](451-leaving-hot-pages-mapped.md), with which this test failed here too.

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

The last thousand or so seeds still found a loop without end in the host, and a wait that named the wrong reason. Both are mended. Expect more from 60,000.

## What else remains

- Port the audit and the campaign, which still model third records.
- Run the whole of `make test`, above all `tests/security`, and `make lint`. Only `data_race_test` has run under the thread sanitizer.
- Run the planted bugs. Fifteen now patch the host's new code, and only their text was checked. The pool's six were run.
- Run both Spin suites there. The large one has not run whole since the rule that it found, nor the small one since the model gained copying between nodes. `lease.pml` and `pool_reuse.pml` still model the former order of a start.
- See that 10,000 seeds reach every `rare_path`.
- Settle the known bugs, `lab/sim/README.md`, and the glossary's "third record". `kBackgroundChangeTimeout` and `kCounterPublishInterval` are unused.
- Measure `bench fleet --guests nbd` and the durable writes on a quiet machine.
- Handing a VM's pool pages to another host is not designed.

## Where an attack should begin

Restores beside lost disks, in pools of two and three. A change of the set whose answer from etcd is lost, followed by a restart. An upgrade from 0.1.0 that is interrupted and then loses a disk. A witness that lies about its boot id or disk id.
