# Drawing the faults behind the known bugs

Testers found bugs in 0.2.0 that 120,000 seeds had missed. No schedule had a real reboot, a reload or a passing misread. And the simulated operator obeyed a host that spoke of a restore, so a planted needless order passed 100 seeds.

## The 33 s of a reboot

A round of faults lasts at most 6 s, so a real reboot would outlast it.

| Option | Outcome |
|---|---|
| Always a new boot id | Not built: no host would serve again beside the fault that took it down |
| Faults at the usual pace throughout the wait | Not built: the next power loss would nearly always come first |
| A new id in 20, 80 or 100% of a seed's power losses. The wait lengthens the round by up to 40 s, with faults 3 to 60 s apart | Chosen. Other faults aim at the steps before and after the wait |

A seed costs about 1 s of one core on a saturated machine, as it did before.

## What the seeds now catch

Each fix was taken out in turn. The seeds are those of the builds of that day.

| Planted bug | First seed |
|---|---|
| X1: a write rests on an unchecked read | 8 |
| X8: a reload onto a damaged journal | 240 |
| X9: a reload drops its repairs | 34, once its fault was played three times as often. Before, none of 250 |
| X21: a start ignores a restore | 15 |
| Y18: a reload misses a wrong secret | 69 |
| Y19: a retry goes through the cache | 4 |
| A needless `trust-disk`; a needless `trust-catalog` | 3; 1. The ledger's stories catch both too |
| X15: a restart skips the catch-up | **None of 500,** so a script catches it. In three of the four seeds that we read, the copy of the disk was judged old and needed no catch-up |

The stricter operator found [N1860](bugs/1860-n1860-a-new-host-needs-an-order-after-an-old-restore.md), and a mixed seed explained [K91](bugs/1391-k91-a-cluster-passes-for-healed-too-early.md).

## What is left

- No bug is planted for stalled drives or for late changes to etcd. A refusal during any fault is still excused, so the seeds cannot see one for slowness.
- A dead daemon's write that lands on its successor (X6) is prevented on the Linux side of the seams, which is not simulated.
- The allowances of [490](490-the-ledger-under-60000-seeds.md#every-allowance-that-was-widened) stand, except that an order after a restore or a cold start now needs one since the cluster last healed, or a disk from before it.
- Only about 1,000 fresh mixed seeds, and a few short runs of plain ones, have met these faults.
