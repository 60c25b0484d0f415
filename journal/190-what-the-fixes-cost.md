# What the correctness fixes cost

Between 80f2025 and 5cdde55 the journal gained a mirror, an idle host began to send a trial catalog before it overwrites a pool page, hosts began to record
their commit counter before deleting segments, and the page table, the NBD buffers and the rule for reservations were replaced. Each was measured alone at best,
on a busy machine. A noisy run had also suggested that small NBD reads were slower.

**Mean stall is unchanged, wear is up by 5 to 11%, and NBD writes are slower: by 18 to 30% on one machine, and by 6 to 8% on another.**

## Both commits, alternately

A quiet VM with 32 cores (AMD EPYC) ran each commit three times in turn. Every run is shown, and the ratio is of the medians.

    tierswap bench workloads/steady.toml --json steady.json        # and pingpong.toml
    cd tests && python3 -c 'import fio_rows as f; print(*f.measure(f.ours(1), 3), sep="\n")'

| | 80f2025 | 5cdde55 | Ratio |
|---|---|---|---|
| `steady`: mean stall, % | 1.61, 1.56, 1.55 | 1.48, 1.39, 1.76 | 0.95 |
| Worst guest, % | 11.1, 12.0, 11.0 | 11.1, 10.7, 12.4 | 1.00 |
| NVM bytes per dirty byte | 0.851, 0.817, 0.803 | 0.857, 0.843, 0.876 | 1.05 |
| CPU seconds | 146, 148, 145 | 149, 149, 166 | 1.02 |
| `pingpong`: mean stall, % | 0.84, 1.35, 1.08 | 1.07, 1.09, 1.46 | 1.01 |
| Worst guest, % | 1.60, 3.13, 1.91 | 2.15, 2.42, 3.53 | 1.26 |
| NVM bytes per dirty byte | 2.27, 2.22, 2.19 | 2.36, 2.46, 2.46 | **1.11** |
| CPU seconds | 87, 101, 100 | 103, 107, 120 | 1.07 |
| NBD, thousands of 4 KiB requests a second: writes, 8 VMs at depth 16 | 55.6, 66.6, 60.1 | 42.3, 52.0, 37.7 | **0.70** |
| Reads, 8 VMs at depth 16 | 90.8, 76.0, 93.8 | 81.4, 77.1, 80.7 | 0.89 |
| Writes, depth 1 | 2.45, 2.41, 2.27 | 1.98, 1.92, 2.14 | **0.82** |
| Reads, depth 1 | 20.6, 20.4, 15.2 | 18.7, 14.9, 21.0 | 0.92 |

No page was wrong, lost or refused. The ranges overlap for both kinds of read and for `pingpong`'s worst guest, so three runs neither show nor exclude a loss there.
`steady` stalls 1.6% here at 80f2025, where other machines have given 0.6%. Compare these figures only with each other.

The largest part of the added wear is in the report's "swap-outs and metadata", where the journal is counted. For each dirty byte that rose from 0.44 to 0.49 in `steady`, and from 1.25 to 1.36 in `pingpong`.

## Looking for the slower writes

The suspect was the mirror (266158f), which makes a commit write to three places on the disk where it wrote to two. A second quiet VM of the same kind ran the two write rows alone,
on 80f2025 and on 36422d7 with two switches added. The switches' code was not kept.

| Thousands of writes a second | 8 VMs at depth 16 | Ratio | Depth 1 | Ratio |
|---|---|---|---|---|
| 80f2025 | 68.7, 70.8, 62.6, 70.1, 69.9, 67.9 | | 2.66, 2.50, 2.49, 2.55, 2.39, 2.78 | |
| 36422d7 | 65.2, 66.9, 61.4 | 0.94 | 2.16, 2.36, 2.32 | 0.92 |
| With each frame written once | 73.7, 71.6, 61.3 | 1.03 | 2.59, 2.37, 2.46 | 0.97 |
| With no superblock write in a commit | 75.2, 64.8, 58.1 | 0.93 | 2.56, 2.44, 2.20 | 0.97 |

The loss of 30% did not recur, and we do not know why. The first machine ran fio straight after the two scenarios, and its disk may have differed. Without the mirror the medians
are level with 80f2025, but the ranges overlap, so this suggests the cause and does not prove it. The other changes were not switched off.

We changed nothing, since surviving a bad block is worth this. The next format could put one copy of a commit's frames beside its data, which would make two places again. That is only on paper.
