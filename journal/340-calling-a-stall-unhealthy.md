# Calling a stall unhealthy, and stopping optional work

## The problem

`status` was unhealthy only if a guest had just been refused, or had waited a whole second. A guest could lose half of its time to short waits, and the verdict was "healthy, with warnings", which named no resource.
And of the optional work, only promotion gave way to swap-outs that waited for room. Prefetching went on taking frames, for which more pages had to be written.

## When a guest is stalled

| Option | Trouble |
|---|---|
| Make the warning critical: over 5% of the last minute | Kestrel's targets allow 120 of its guests to be there, so a sound fleet would never be healthy. And an outage of 4 s would show for a minute |
| A host's mean, as the alert had it | One frozen guest among thirty is 3% |
| **Over 5% of the last half minute, and over 10% of the last two seconds. Chosen** (a7d8627) | It takes 1.5 s to notice a guest that is wholly stalled, and 21 s at 10% |

Both are moving averages that fade when they are next used, so an idle host sets no timer. A single wait counts for a second at most, since a longer one already shows as a blocked guest.

Each wait is charged to one of five resources, and the verdict names the one with the most. [The runbook](../docs/runbook.md#stalled) lists them. We first thought of naming the tier that served the fault.
But many prompt reads from the pool call for more local NVM, and a few slow ones for a faster pool, so a read of over 2 ms is charged apart.

A swap disk's prompt reads are not counted. The host cannot tell them from read-ahead, or from the copy that a migration makes, and counting them would make every such copy unhealthy.

The daemon sees only a part of each wait. It misses the time until the fault thread wakes, and until the guest has a core again. In `uneven` on 8 busy cores it saw about a third of the stall, so short cores are reported late.

## When a host is overloaded

It is overloaded once swap-outs have waited for room for 200 ms, with no break of 50 ms. Then prefetching of stored pages, prepaging, promotion and compaction of a roomy pool stop.

- **Any waiting swap-out** would be the simpler sign. But room comes in batches, so short waits are normal on a full disk, and a scan that loses its prefetches faults on every page.
- **A slow commit** is no sign either. A prefetch that is right adds no write, and when frames run short, prefetches already leave the last ones to faults.
- **First touches are still prefetched.** They cost no read, and a storm is made of them.

Two unit tests cover this. In one, a host with a slow pool is overloaded, names free space, and prefetches and promotes nothing. Five seconds after its queue has drained it is well, and does both again.
