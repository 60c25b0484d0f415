# 3082. The working set of a paged guest

## The problem

A guest's "working set" was what it held, plus the absent pages that it still missed. In a trial with Redis in a guest of 512 MiB, that was 462 MiB, and `host advise` said that 498 were needed. Squeezed by hand, the guest ran well in 170. Refault distances say nothing of memory that was never taken away, and a guest that does not fault is not scanned.

## Options

| Option | Verdict |
|---|---|
| Squeeze each guest slowly, until it misses | It swaps while the host has memory to spare, which we have just stopped doing. Not built |
| Scan all memory slowly | Each page in use takes a minor fault, and every huge page is split. Not built |
| Sample single pages | Each splits a huge page, and the slope needs thousands. Not built |
| **Follow 128 fixed pieces for an hour at a time** | Chosen. The estimate is that of `tierswap assess` ([3081](3081-stall-from-a-curve-of-touches.md)), from the same class |

A piece is reset by an ordinary scan, so the policy learns from it too. Other scans also reset pieces, so the meter remembers what each has seen.
The sample is at most a sixteenth of the memory. For a guest of 16 GiB it is 256 MiB, and costs at most 65,536 minor faults an hour, which is half a second (paper). Up to 128 huge pages are split for it, and those with idle pages stay so. That is a 64th of such a guest, but half of one of 512 MiB.

It begins two minutes after the attach. **So no scenario of `bench` that is shorter shows its cost,** and the simulator's fingerprint did not change.

## What the sample costs

A stand-in guest in huge pages, with nothing swapped out, read and wrote every page every 5 s, across the start of the first window (processes, noisy machine, one run each, without KVM).

| Guest | Minor faults | Its processor time | The daemon's processor time | All huge again after |
|---|---|---|---|---|
| 512 MiB | 131,072 | 0.24 s | 0.8 s | 5 s |
| 4 GiB | 131,072 | 0.21 s | 1.1 s | 10 s |

All faults came in the first pass, and the later readings did not show in either time. Windows begin once an hour, so the guest loses 0.007% of its time, and 30 guests cost the daemon a hundredth of a core (paper).

We had expected a fault for each sampled page, which is 8,192 for the smaller guest. But a split unmaps the whole huge page, so both paid for 128 of those. The count is two for each of their pages; we did not look into why. Random reads were as fast as before once the pages were huge again. Ranges that stay split because they have idle pages were not measured.

## Result

An emulated Linux guest of 512 MiB ran Redis, with 290,000 values of 1,000 bytes, and read 42,000 of them. It was squeezed every 90 s (processes, noisy machine, one run).

| Ratio | Holds, MiB | Working set | Stall in the last minute |
|---|---|---|---|
| 1x, at first | 457 | 457 | 0 |
| 1x, after three minutes | 457 | 61 | 0 |
| 2x | 255 | 61 | 1.5% |
| 3x | 169 | 61 | 0.03% |
| 4x | 127 | 61 | 0.01% |
| 6x | 84 | 61 | 0.01% |

The stall at 2x probably comes from the first cut, before which the policy had ranked no page. `assess` gave 62 MiB for a minute of the same guest, unpaged. In a second run, with the default `sharing`, what `host advise` called needed fell from 464 MiB to 64.

## What the advice does with it

It counts the estimate, plus a sixteenth, only on a host where no guest stalls. We first meant to use it for moves too. But with `sharing = "none"` a stalling guest cannot get its neighbour's idle memory, and the advice would then have been to do nothing.

A host never needs less than its guests' minimums. The squeezed run had `sharing = "none"`, where the minimum is the entitlement, so its advice did not fall. A libvirt domain's default quota also keeps its minimum within a sixteenth of the RAM of its entitlement. There the working set shows how far the entitlement could be lowered.

The estimate can be an hour old. So it is dropped while the guest misses more than a negligible number of pages, and the old figure returns.
