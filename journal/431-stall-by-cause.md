# 431. Stall by cause

## The problem

On recordings of whole VMs, stall was two to three and a half times what the daemon's own times for its swap-ins explained. The suspects were waits for frames,
for prefetches in flight, and for a core. Nothing could tell them apart.

## Options

| Option | Result |
|---|---|
| The daemon's histograms, and the rest as "other" | The rest is most of the stall. The daemon's clock also runs on after the guest has woken, so the rest can be negative |
| More counters in the daemon's status | The same. It cannot see the time before it gets a fault, or after it has served one |
| The guest's count of major and minor faults | Tried first, to tell swap-ins from the faults that tracking causes. On Linux 7.3 a fault that userfaultfd serves counts as minor, so 100% of the stall came out as tracking |
| **The pager stamps each step's start where the guest can read it** | Chosen |

The pager writes the time into spare bytes of the pager state, a slot for each step, and never reads them. That is nine clock reads and stores for a usual fault.
After a wait, the guest sorts the stamps that fall within it, and charges each interval to its step. Both use one clock, so the parts add up exactly.

The first version had one step from the start of the copy to the guest's return. It was 84% of the stall on a busy machine, so it is now three: the copy, the fault thread's
work after it, and the scheduler.

## Limits

- The stamps describe one fault at a time. A replaying guest has one thread; a VM with several processors would need a slot for each.
- The fault thread moves to the guest's core while the device reads. That time counts as the handoff, though the read might have taken as long.
- A wait for a prefetch in flight includes the wake-up after it.
- An NBD guest and Linux's swap show only what the guest knows: swap-ins, frames, evictions, first touches and frees.
- A wait of 50 ms or more that overlaps an injected fault, or the 2 s after it, counts as the outage, whatever its steps.

`lab/replay/mapped_ram.cc` still takes a major fault as the sign that a dirty page was swapped out between two of its scans. Where such faults count as minor, `bytes.dirty` misses
the pages that left and came back within 250 ms. It was left, so that the figure compares with earlier ones.
