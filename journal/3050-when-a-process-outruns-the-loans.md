# 3050 When a process outruns the loans

## The problem

Guests [borrow the machine's free memory](2660-borrowing-the-machines-free-memory.md), and repay at 500 to 700 MiB a second. One thread takes 2 GiB a second, or 10 in huge pages (processes, quiet machine). Repayment began only at the reserve, and whoever lost the race was most likely a guest, since Linux kills the largest process (N2660).

Two things can be improved: when repayment begins, and whom the kernel takes if it was too late.

## When repayment begins

A process that grows at `g`, while guests repay at `r`, can take `A / (1 - r/g)`, where `A` is what was available when they began. Only `A` is ours to choose, and each page of it is a write that may turn out to be needless.

The table has a machine of 320 GiB, with loans of 60 and 100 available. The process takes 2 GiB a second, and guests repay 0.6.

| Repayment begins | The process can take | A burst that causes no write | Source |
|---|---|---|---|
| At the fixed reserve, as before | 112 GiB | 65 GiB | Simulation; paper |
| **At that reserve, plus the lead that the present burst has gained** | 125 GiB | 33 GiB or more | Simulation; paper |
| At the first sign of quick growth | 143 GiB | None | Paper |
| At a reserve of `g/r - 1` times the loans | All of it | None, and two thirds of the room are never lent | Paper |

The chosen rule assumes that a burst is half over. Its lead is a bucket that other programs' growth fills, and that leaks at `r`. So it needs no horizon and no threshold for "quick", it scales with the machine, and growth below `r` adds nothing. `r` is measured whenever guests stay in debt for a whole round, and is taken to be 128 MiB a second until then.

Three things look like growth and are not. A guest that ends or is unpaged moves its memory from the members to the others, so the reading after a change of members is skipped. An unpaged guest that has been announced takes what was kept for it. And a page that the kernel swaps out is still taken.

## Writing ahead without evicting was not built

Pages could be saved and left in place, protected, so that only a hole remained to be punched. That changes neither column of the table: such a page is written at the moment at which it would have been evicted, and no sooner can be had without writing while there is room. It would save the misses on pages that were given up needlessly, at the price of one more state of a page in the pager's hottest path. Evicting the coldest pages early is our writing ahead.

## Whom the kernel takes

| Option | Verdict |
|---|---|
| **Set each guest's `oom_score_adj` to -800** | Chosen. It lasts while the daemon is down, and guests keep their order among themselves |
| Discount only each guest's loan | On paper: a guest at its entitlement is still larger than each of many small processes, as of a parallel build |
| -1000 | A guest that overruns its own cgroup could not be killed, and would hang there |
| Raise the score of the process that grows | It is not ours, and nobody does it while the daemon is down |
| Throttle the others with `memory.high` on their slices | It would prevent every kill, but tierswap would be managing cgroups that belong to systemd and the operator |

An unpaged guest that `tierswap-qemu` starts gets the same adjustment, or it would have become the first choice. A QEMU that is only found by the census does not, since any user can start a program of that name. A value other than zero is the operator's, and stands.

The cost is that a machine whose guests alone are too large now loses small daemons before it loses a guest. Admission is there to prevent that.

## What has no fix

A process that needs the loans faster than `r` cannot be slowed down by another process. Only the kernel can make it wait, and it does so only where it has swap of its own, or a limit on that process's cgroup. While the daemon is down, `r` is zero. So N2660 stays, with the growing process as its victim.

## Evidence

`tests/kernels/machine_memory.py` runs in an emulated Linux 6.12 with 720 MiB available. A guest fills 384 MiB, the daemon is killed, and four processes take 160 MiB each. One of those is killed, and the guest lives. With the build before, the guest was killed. The early repayment has been shown only in the model.

`GrowingProgram` in `src/host/pager/loans_test.cc` is the model behind the table. `ReturningGuest` there has the two cases of [2811](2811-an-outside-check-of-loans-storms-and-fan-out.md) that had no test. Without their fix, each grants 1,262 pages in a room of 1,000.
