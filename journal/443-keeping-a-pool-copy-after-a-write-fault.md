# 443. Keeping a pool copy after a write fault

## The problem

A write fault on a page of the pool dropped its copy within 50 ms, so that the page's eviction would not wait for a catalog. But KVM makes a write fault for a read too (G1).
So a real VM had every page that it missed in the pool written again, changed or not. Benchmarks whose guests are threads did not show it.

## Options

| Option | Verdict |
|---|---|
| Drop the copy only in VMs whose pages mostly change | Not built. A page without a copy is written and counts as changed, so the estimate would confirm itself |
| Trust the flag in guests that also make read faults | Not built. QEMU's own threads make them |
| **Keep the copy, as for a prefetch or a local page** | Chosen. It removes a rule, and the fingerprint decides at the eviction |

## Figures

A guest of 96 MiB reads at random, with 4 MiB of frames and most pages in the pool. These are two runs of each, on a busy machine.

| MiB written | Before | After |
|---|---|---|
| As a thread | 0, 7 | 0, 8 |
| Through KVM | 116, 62 | 16, 12 |

What KVM still writes beyond a thread is not explained. In the simulator's test, none of 364 such pages kept its version before.

We expected guests that do change their pages to pay for it. They gained. These runs of `servers` were side by side on an idle AMD VM, with 8 cores each, of one build with a switch.

| | Before | After |
|---|---|---|
| Stall, % | 2.17, 2.49, 2.60 | 2.18, 2.22 |
| NVM written, MiB | 602, 634, 614 | 516, 527 |
| Ping-pong, MiB | 0 | 0 |

The third run with the change did not start: its etcd gave no answer in time while four clusters were set up on one disk. That happened to three other runs of the trial too, one of them with no change.
The likely saving is in catalogs, since one for a batch of evictions replaces one for each 50 ms of faults. The writes were not split by cause, so that is a guess.

On 12 scenarios of `sim space`, mean stall stayed at 10.6% and wear went from 3.56 to 3.52. None was over 10% worse in either.

## What it costs, and what was not measured

- A page that a VM only reads now stays in the pool until it is promoted. The needless write used to bring it to local NVM, so such a VM may fault from the pool more often.
- A changed page's eviction waits for a catalog. If the pool goes away, more resident pages have a copy there, and cannot be victims meanwhile.
- `vms --guests kvm` has no figures. On 8 cores its warm-up took most of the 130 s allowed. Its first intervals stalled 5 to 9%, with or without the change, against 1% for threads.

## Taken out again

The change was committed, and then reverted. Its gain in wear rests on two runs beside other clusters, and was not confirmed in turn against its parent. It gained nothing certain in stall.
Its costs were not measured, and one is to the main job: while the pool is away, more resident pages cannot be evicted. That cost, and the wait for a catalog, both go once a memory guest's overwrite no longer waits for the pool. Try it again then.
