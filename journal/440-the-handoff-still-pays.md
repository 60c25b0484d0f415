# 440. The handoff still pays, and the work around a fault is a small part of it

This adds to [390](390-where-a-faults-time-goes.md), with the split of [431](431-stall-by-cause.md). Nothing in the daemon changed.

## The problem

On a quiet machine `servers` stalled 1.67 to 2.06%, and `vms` 0.66 to 1.04%. On `servers`, delivering a fault, the handoff, installing the page and waking the guest each took an eighth.
There were three leads: do less before the guest is woken, do less on its core afterwards, and skip the handoff for guests that sleep.

## Method

Two runs differ by more than these designs do, so they took turns of 170 ms within one run, in a shuffled order. The daemon and the guests both chose the design from the clock.
The commits are "Let designs of the fault path take turns within one run" and "Try bringing the guest to the fault thread's core". A few lines in `Replayer::timed`, which were not committed, summed each wait's steps by design.

Figures are in µs for each fault that reached the pager. "All" is all waiting divided by those faults, so it includes the minor faults in between. Waits of over 3 ms are counted apart.
Each table is one run on 32 idle cores of an AMD EPYC VM. A design inherits the cores on which the one before left the threads.

## First round

| `servers`, about 19,000 faults each | All | Delivery | Lookup | Handoff | Local read | Install | Work after it | Wake-up | Over 3 ms | `vms`: all | Over 3 ms |
|---|---|---|---|---|---|---|---|---|---|---|---|
| **As it is** | 251 | 36 | 12.4 | 37 | 17.5 | 30 | 8.2 | 33 | 28 | 231 | 29 |
| 1. No handoff | 315 | 73 | 12.3 | 0 | 22.3 | 23 | 7.3 | 95 | 49 | 398 | 86 |
| 2. Move only within 1 ms of the last fault, or while the pool answers | 281 | 54 | 12.4 | 22 | 15.7 | 27 | 7.7 | 68 | 26 | 251 | 39 |
| 3. Move only if the last fault came from that core too, or while the pool answers | 282 | 53 | 12.2 | 22 | 15.6 | 27 | 7.7 | 67 | 49 | 256 | 35 |
| 4. The prefetcher runs during the read, and workers load all that it wants | 248 | 35 | 6.9 | 35 | 20.8 | 30 | 8.2 | 34 | 10 | 223 | 27 |
| 5. The loop takes the fingerprints, from the buffer that was installed | 239 | 34 | 12.4 | 34 | 17.6 | 30 | 4.1 | 32 | 11 | 226 | 26 |
| 6. `SCHED_IDLE` for the copy in place of the binding, so that the guest runs at once | 250 | 38 | 12.2 | 41 | 16.8 | 53 | 4.6 | 12 | 19 | 235 | 48 |
| 1, with the prefetcher after the copy | 317 | 77 | 7.3 | 0 | 22.9 | 24 | 12.9 | 93 | 52 | 396 | 122 |
| The same, and poll for the next fault | 299 | 72 | 6.8 | 0 | 22.5 | 24 | 12.1 | 81 | 58 | 366 | 84 |
| 2 and 6, with the prefetcher after the copy | 279 | 55 | 6.8 | 25 | 14.9 | 38 | 11.3 | 55 | 39 | 268 | 50 |
| 2 and 5, with the prefetcher after the copy | 260 | 48 | 6.4 | 20 | 15.2 | 26 | 9.0 | 61 | 17 | 251 | 43 |

The rest of the first row is the pool's reads (29), minor faults (22), decompression (16) and faults that the pager never got (9). On `vms` the pool has 53 and minor faults 38.

- **Skipping the handoff lost,** by 8 to 12% where it was skipped for lone faults, and by 25 and 72% where it was skipped always. An earlier prototype had gained a tenth that way. A move that is skipped leaves the next fault to wake a sleeping core too.
- **The work before and after the copy is worth about 3%.** Row 4 saves 5.5 µs of lookup and gives 3.3 back in the read. Row 5 saves 4.1 and gives 0.9 back in decompression, probably because its buffer is no longer reused.
  The other differences in those rows are in steps that they do not touch, so they show the noise: about 3% of the whole.
- **Putting work after the copy gains nothing.** What leaves the lookup appears again before the guest runs. With row 6 the guest does run first, yet the three last steps add up to 70 µs against 71.
  In a short run on an overloaded machine, row 6 nearly trebled the mean wait, since a thread of that class hardly gets a core.

## Second round

This ran on another machine of the same kind, whose own host was less busy.

| `servers`, about 30,000 faults each | All | Lookup | Handoff | Local read | Install | Work after it | Wake-up | `vms`: all | Its wake-up |
|---|---|---|---|---|---|---|---|---|---|
| **As it is** | 214 | 10.7 | 28 | 15.2 | 28 | 7.3 | 28 | 218 | 24 |
| 7. Bind the guest to the fault thread's core, and move only while the pool answers | 198 | 10.2 | 12 | 14.6 | 28 | 6.8 | 31 | 227 | 33 |
| 8. The same, and ask for the guest's core only every 200 ms | 205 | 10.4 | 1 | 19.4 | 30 | 6.9 | 35 | 222 | 35 |
| 4 and 5 | 214 | 5.7 | 28 | 18.8 | 28 | 3.8 | 29 | 217 | 22 |
| Never give up real-time priority | 214 | 10.6 | 27 | 15.3 | 28 | 7.4 | 28 | 217 | 24 |
| Ask for the guest's core at every fault | 218 | 10.8 | 33 | 12.9 | 28 | 7.5 | 28 | 218 | 21 |
| 8, 4 and 5 | 197 | 5.6 | 1 | 19.6 | 30 | 3.3 | 37 | 217 | 29 |

Bringing the guest to the fault thread gains 7% on `servers`, and loses 4% on `vms`, where the wake-up grows by more than the handoff shrinks. The guest's colder caches on the new core do not even count as stall.

## Where the time is

Most of it is in a minority of the faults. These are the steps that took over 50 µs, as it is:

| | Share of faults on `servers` | Mean, µs | On `vms` | Mean, µs |
|---|---|---|---|---|
| Delivery | 19% | 69 | 7% | 81 |
| Handoff | 24% | 87 | 6% | 104 |
| Wake-up | 11% | 162 | 7% | 230 |

They come to 52 of the 214 µs on `servers`. The first two fit a guest that has changed its core since its last fault, so that two sleeping cores are woken in turn.
The slow wake-ups were not traced; they remain with real-time priority always on, and with the core looked up at every fault. These machines boot with `sched_vcpu_pack=15` and no halt polling, which may make all three worse than on a real host.

## The choice

None. The best design gains 8% on `servers` and nothing on `vms`, while runs of one build differ by 20%. No design was timed against its parent in whole runs, or properly on busy cores.
Halving the stall needs fewer faults, fewer of them from the pool, and fewer minor faults. Within one fault, the slow wake-ups are the next thing to trace.
