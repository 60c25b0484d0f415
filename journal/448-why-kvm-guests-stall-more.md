# 448. Why guests stall more through KVM

## The problem

`vms` stalled 5 to 9% through KVM, against 1% with threads ([443](443-keeping-a-pool-copy-after-a-write-fault.md)). We suspected the handoff, since a worker of the kernel takes such a fault, and not the virtual processor.

## Where it goes

These machines have only a software KVM, with shadow page tables, and each wait includes an entry and an exit that a real guest would not make ([237](237-a-guest-behind-kvms-mmu.md)). Nothing here was measured with hardware support.

The figures are µs for each fault that reached the pager, on 32 idle cores of an AMD EPYC VM. The first column is one host of `servers`, and the second its six busiest guests, with no page in the pool.

| | Threads | KVM |
|---|---|---|
| Faults that the pager never gets | 23 | 347 |
| Delivery | 24 | 96 |
| Waking the guest | 19 | 97 |
| The fault thread's own steps, without the pool | 86 | 71 |

- **Over half is faults that KVM serves by itself,** as after access tracking or at the first touch of a prefetched page. The median wait was 65 µs on 6 cores, against 4 for a thread. So a miss costs as much as 4 of them here, and not 40.
- **The pager's own work is an eighth.** The rest of a real fault is KVM's: the exit, the worker that is woken twice, and mapping the page.

## The wrong guess

A processor that changes its core gets another worker, which looks like two threads that take turns, and those are not followed. So we traced each worker to its processor (the commit "Follow no migrations, but still trace KVM's workers to their processors").
A local fault went from 253 to 250 µs on 32 cores, where only 2% of faults came from another core. On 6 cores that share fell from 26 to 18%, and the fault from 325 to 322 µs. It was removed.

What stays is that a worker is looked up once, since it never changes its core. That was not timed by itself.

## Writes

With the pool copy kept after a write fault, two guests with half of their swap-ins from the pool wrote 107 MiB through KVM and 115 as threads, which is 2.26 and 2.35 bytes for each dirty one.
They made 13,300 and 16,800 swap-ins. That is one run of 16 s each, in which the KVM guests stalled twice as much, and so replayed less of their traces.
