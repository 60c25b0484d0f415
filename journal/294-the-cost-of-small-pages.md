# The cost of small pages

## The problem

An ordinary QEMU asks for transparent huge pages. Paged RAM cannot have them, since pages leave and return 4 KiB at a time. A guest pays for that in TLB misses on all of its memory,
and neither stall nor any of our benchmarks shows it.

## Measured

We had no hardware virtualization to run a real guest on, and a software KVM or an emulated QEMU would have measured only itself. So we ran programs natively on a machine that is itself a VM,
with and without huge pages for their heap (`GLIBC_TUNABLES=glibc.malloc.hugetlb=1` or `=0`). As in a guest, each miss then walks two levels of page tables, and an entry of the TLB covers 2 MiB or 4 KiB.

Each figure is the CPU time with small pages divided by that with huge ones, over seven alternating pairs of runs. The machine was overloaded, which is the reason for the wide ranges.

| Program | Median | Range |
|---|---|---|
| Dependent random reads in an array of 1 GiB | 1.57 | 1.53 to 1.93 |
| Random lookups in a Python dictionary of 3 million tuples | 1.48 | 1.30 to 1.59 |
| A sequential scan of 1 GiB | 1.05 | 0.66 to 1.43 |
| Random lookups in an SQLite table of 800 MiB in memory | 0.93 | 0.73 to 1.31 |

The first two are close to the worst case: they do little but miss. For such a guest the loss is far larger than the 1% of stall that we aim for, and a swap disk is the better choice.
For the other two it is within the noise.

## What could be done

This is on paper. The pager could collapse a range of 2 MiB that is wholly resident and hot, with `MADV_COLLAPSE`, and split it again before it evicts from it. It would then learn of accesses to that range only as a whole.
