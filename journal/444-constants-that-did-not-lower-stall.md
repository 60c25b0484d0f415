# 444. Constants that did not lower stall

## The problem

Of the stall of `vms`, the pool takes 18 to 26% and minor faults 15 to 20% ([432](432-where-the-stall-goes.md)). We looked for a constant of the policy that lowers either, or the misses. None was kept.

## On the model

`tierswap evaluate`, in thousands. Its DRAM tier lends nothing, so it has over twice the faults that `vms` really has.

| Change | `vms`: faults; minor | `servers`: faults; minor | Elsewhere |
|---|---|---|---|
| None | 121; 684 | 300; 960 | |
| 1.3 pages scanned for each miss, in place of 2 | 130; 568 | 313; 813 | |
| 3 | 113; 792 | 295; 1,128 | |
| 5 | 109; 970 | 294; 1,392 | |
| 2 for each prefetch, in place of 1 | 115; 711 | 301; 1,008 | |
| A half-life of 2 to 4 turnovers | 120; 692 | 303; 961 | |
| A prefetch's price 0.2 lower | 132; 712 | 321; 1,004 | |
| 0.2 higher | 134; 637 | 300; 941 | |
| Regions fetched at 50% accuracy, of 8 to 64 pages | 121; 684 | 300 to 301; 956 to 961 | |
| Victims from the coldest 128th | 120; 673 | 301; 953 | |
| Promoting every unchanged page that leaves | 121; 684 | 300; 960 | Pool faults within 1% |
| A prefetch counts as a use only within half a turnover | 111; 651 | 298; 917 | `columns`: 9% more faults, 15% more written |
| Within one, and it is otherwise ranked one turnover back | 111; 643 | Not run | `columns` and `steady`: 4% more faults |

More scanning trades a miss for 14 to 70 minor faults, and a miss costs about 40 of them.

## On processes

`vms`, four runs side by side on an idle AMD VM, with 8 cores each. Two runs did not start, as in [443](443-keeping-a-pool-copy-after-a-write-fault.md). None had a MiB of ping-pong.
The three changes are in the commit "Try less spare NVM, colder prefetches and readier loans".

| Change, alone | Stall, % | Of that, the pool | NVM written, MiB |
|---|---|---|---|
| None | 1.01, 0.99, 0.98 | 0.18, 0.19, 0.20 | 132, 145, 141 |
| 8% of local NVM spare, in place of 15% | 0.97, 0.93, 0.96 | 0.14, 0.16, 0.16 | 142, 137, 128 |
| The last row of the model's table | 1.02, 0.98 | 0.22, 0.17 | 121, 130 |
| A loan needs 1.3 times the lender's loss, in place of 2 | 0.93, 0.98 | 0.18, 0.18 | 126, 159 |

Less spare NVM does gain 3%, just outside the range. But it halves the room that takes a storm, and [383](383-fewer-faults-on-servers.md) found seven generated scenarios over 10% worse with it.

## Not built

- **More vacant frames.** Waits for a frame are 0.2% of the stall.
- **LZ4 for more pages.** A page that has come back once already gets it, and all decompression is 7% of the stall.
- **Exchanging warm pool pages for cold local ones.** These runs demote most of their pages in their first 20 s, so every exchange would be ping-pong, which may be 3% of the writes. It needs a scenario of many minutes.
- **Leaving hot pages mapped.** Most guests here are scanned less than once round in a run, so this needs a long scenario too.
