# 261 Learning of a guest's accesses from its page table

## The problem

The benchmark's guests marked the pages that they touched in a shared bitmap. QEMU cannot do that. So the policy that we measured was not the one that a customer would get:
for a real VM it saw only faults, and `steady` made 66% more waits that way.

## Options

| | Why, or why not |
|---|---|
| Idle page tracking, or DAMON | They need kernel options that not every host has, and privileges over the whole machine. Not built |
| Write protection | It sees no reads, and each first store is a fault that the daemon must serve. Not built |
| `process_madvise(MADV_PAGEOUT)` from the daemon | It needs nothing in the guest's process, but on a host that has swap it really swaps. Not built |
| **The guest's process unmaps a range, and the daemon later reads `pagemap`** | A page of a memfd keeps its contents, and the kernel maps it again at the next touch without the daemon. KVM's tables follow. It works on Linux 6.1 |

The thread that keeps the guest's connection does the unmapping, at most 2 MiB at a time, so one TLB shootdown covers 512 pages. A guest that ignores the request only makes its own victims worse.
The evictor reads `pagemap` once more, and spares a victim that has been mapped since. So nearly every page that it protects and punches is unmapped already, and costs no shootdown.

## How fast to sweep

Each page that is touched again costs a minor fault, which counts as stall. So the sweep follows the pages that come in, and a guest that does not fault is not tracked at all.
This is the offline model's stall on `servers` with the first policy that used the sweep, which was the aging algorithm (`39f8479`). `naive` had 1.60%.

| Resident pages swept for each that comes in | 0.5 | 1 | 2 | 4 |
|---|---|---|---|---|
| Stall | 1.57% | 1.40% | 1.35% | 1.37% |

The decay of a page's count made no difference between 0.5 and 0.9. Counting a prefetched page as half a use gave 1.27%.

## What it cost

On 8 cores, `servers` went from 1.87% with the free bitmap to about 2.3%, and back to 1.96% once the DRAM tier's memory could be lent to guests. Redis takes 1.7 minor faults for each swap-in.
`compile`, in `steady`, went from 0.76% to 2.08%, nearly all in minor faults. We had not expected that a guest with a small hot set and many first touches would pay the most.
