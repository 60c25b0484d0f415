# Sharper demotion, and the balancer again

## The problem

Pool reads are 12 to 26% of stall, and with shared limits Linux stalls less than we do ([432](432-where-the-stall-goes.md)). None of the changes below was kept. They were switches on constants, and are not in this history.

## Demoting from a colder share

Demotion takes pages from the coldest quarter. Between 32 and 64 MiB/s it stops choosing, and guests that start together reach that rate. Their burst decides what the pool holds.
These are single runs of `servers`, cut to 12 measured seconds, at 4bcb0159 on a 32-core AMD VM. Its processors waited 200 to 400 s for their host in each pair of runs, so only the counts compare.

| Coldest share; the rates | Demand swap-ins | From the pool | Written, MiB | Stall, % |
|---|---|---|---|---|
| 25%, without [neighbours](456-prefetching-neighbours.md) | 63,700 | 6,310 | 136 | 1.73 |
| 25%, as shipped | 57,700 | 7,273 | 146 | 2.67 |
| 8%; 96 to 192 MiB/s | 57,900 | 3,798 | 150 | 1.40 |
| 8%; no limit | 63,500 | 2,761 | 152 | 4.41 |

On one host on a shared Intel VM, with slow warm-ups, the share alone gave 2,200 against 3,700. With a quick warm-up it gave 2,100 against 2,400, and 1,200 together with the higher rates.

So pool faults can be halved. But each batch then reads three times as many extents. On eight scenarios of `sim space --policy heat`, stall rose by up to 17%, and 5% in the median. `surge` was not run with the higher rates.
The next thing to try is the colder share only where its warmth is well below the quarter's.

## The balancer

A throwaway model as in [280](280-dividing-a-hosts-memory.md) ran one host of `servers`, at 80, 190 and 500 µs a miss by tier. Its DRAM tier began full, and lent more slowly than the real one.

| Mean stall, % | Fixed limits | Shared |
|---|---|---|
| As shipped | 1.56 | 1.46 |
| A loan needs 1.2 times the loss, in place of 2 | 1.55 | 1.47 |
| The DRAM tier's gain counts a fifth as much | 1.53 | 1.45 |
| Four times as much | 1.65 | 1.52 |
| The same, and it may borrow from guests | 1.65 | 1.65 |
| A miss counts for up to 300 µs | 1.56 | 1.46 |
| No prepaging | 1.56 | 1.44 |
| Lenders have no protection | 1.56 | 1.36 |

Only giving up the promise to lenders gains over 2%.

## Smaller records

On the samples of `servers` and `vms`, zstd at level 3 saves at most 2%, and level 6 up to 4% for over twice the time. Grouping the bytes of words, where that helps a page, saves under 2%.

## Against Linux

One host of `servers` with direct I/O, at 4bcb0159 with the 8% share, in single runs on that AMD VM.

| Limits | tierswap | Linux | Waits for the VM's host, s |
|---|---|---|---|
| Fixed | 3.00% | 2.53% | 30; 0 |
| Shared | 5.48% | 2.24% | 152; 15 |

Those waits spoil the ratios, above all the second. With fixed limits, we had 107,000 demand swap-ins against Linux's 182,000 waits, and only 71,000 of ours read a disk.
So we already miss less, and lose on the price: about 330 µs of stall for each miss, against 167. Local reads were 28% of our stall, and the pool 18%.
