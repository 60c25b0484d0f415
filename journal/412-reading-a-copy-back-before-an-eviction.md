# 412 Reading a copy back before an eviction

## The problem

An unchanged page is evicted without a write. If its stored copy had gone bad meanwhile, the eviction dropped the last good one (L21). A script zeroed one block of a host's NVM while the guest had every page, and the guest later waited for ever.
For the pool, the host counted two copies unless a node had called one damaged, and it forgot that at a restart (N704).

## Options

| Option | Verdict |
|---|---|
| Write every victim | It gives up what the swap cache is for |
| Scrub the copies of resident pages in the background | It narrows the window, and reads copies that nobody will rely on |
| Skip the read if the page came in a moment ago | It needs a time for each page, and leaves a window too |
| Read local copies, and journal what pool nodes have called damaged | Two copies that nobody has read still count as good |
| **Read one copy of every unchanged victim** | Chosen. It is one rule, and remembers nothing |

Local records are read in one batch by the worker that takes the snapshots. Pool records are read by the loop, apart from the rest of the batch, for at most 250 ms. A page that fails is written again. No fault reads more than before.

## Cost

One read for each unchanged eviction. In 30 s of `servers` that was 10 local reads a second and one pool read in all, beside 4,000 changed victims a second. That run was on an overloaded machine.

The worst case is a guest that only reads, whose reads double. `tiers/local` and `tiers/pool` are such guests, with 2 MiB of frames. These are three alternating runs on processes, while 32 cores had a load of 115 to 190, so they bound the cost only loosely:

| Stall, % | No check | Local copies only | Both |
|---|---|---|---|
| `tiers/local` | 17, 20, 25 | | 52, 20, 19 |
| `tiers/pool` | 37, 35, 38 | 55, 36, 32 | 36, 42, 40 |

In `tiers/pool` the daemons' time for each swap-in was 421 to 458 µs without the check, and 482 to 575 with it. It should be measured again on a quiet machine.
If the pool's reads become the limit, a node could answer that a record is intact without sending it.
