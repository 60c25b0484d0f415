# How long a commit waits, and why writes are not four times the peers'

## The problem

Incompressible 4 KiB durable writes, 8 VMs at depth 16, should run at four times the best peer's rate. Figures are from a quiet
32-core VM, single runs of 1 s with `tests/fio_rows.py`. Runs of one build differ by a fifth.

| A second; p50/p99 µs; CPU µs each | Write 8 x 16 | Read 8 x 16 | Write, depth 1 | Read, depth 1 |
|---|---|---|---|---|
| Before, 1 thread | 51,976; 2,245/3,850; 22 | 70,323; 1,729/3,162; 15 | 2,462; 375/602; 239 | 16,284; 55/118; 62 |
| Before, 4 threads | 85,208; 1,466/2,572; 39 | 282,731; 444/791; 14 | 2,737; 338/553; 248 | 16,219; 55/124; 62 |
| After, 1 thread | 54,681; 2,179/3,817; 21 | 83,667; 1,401/2,212; 12 | 2,258; 408/758; 575 | 18,736; 42/119; 55 |
| Again | 66,040; 1,860/3,523; 17 | 83,915; 1,434/2,376; 12 | 2,853; 309/1,073; 462 | 17,695; 49/117; 58 |
| After, 4 threads | 79,081; 1,565/2,638; 41 | 257,865; 494/840; 16 | 2,566; 354/1,036; 553 | 14,895; 61/144; 70 |
| Again | 95,062; 1,319/2,179; 35 | 312,516; 395/700; 13 | 2,707; 334/856; 520 | 19,131; 47/106; 54 |
| After, 8 threads | 79,550; 1,565/2,507; 55 | 494,289; 257/485; 16 | 2,512; 367/791; 592 | 18,938; 45/116; 55 |
| nbdkit | 28,125; 4,227/9,372; 182 | 359,932; 210/1,991; 42 | 3,781; 228/424; 124 | 12,507; 73/159; 46 |
| qemu-nbd | 54,617; 2,179/5,341; 65 | 144,231; 823/1,778; 35 | 2,867; 326/514; 167 | 5,203; 173/251; 115 |

The target is **missed**: 1.4 to 1.7 times qemu-nbd with four threads. So is the one for writes at depth 1, where nbdkit wins.

## What we tried

**Less CPU.** Sampling the DRAM tier was 9% of a write's samples and 16% of a read's. An item now points
to its heat, and the sample's loads overlap. That and one copy fewer for each write are what "after" has. One thread reads a fifth faster; four are no faster at writing.

**Polling for a lone write**, as for a read. The "after" rows have it too. It doubled the CPU of a write at depth 1 for no gain that we could see, and was dropped.

**Direct I/O.** With `nvm_direct`, 57,091 writes with one thread and 70,715 with four, and a third of the reads.

**Waiting for the writers that were just answered**, so that a commit holds all of them instead of half (b726224, removed in 03429a9):

| Longest wait, in commit times | 1 thread, two runs | 4 threads, two runs | 8 threads |
|---|---|---|---|
| **None** | 65,335; 62,630 | 93,642; 88,317 | 85,084 |
| A quarter | 70,514 | 90,849 | 84,729 |
| Half | 52,438; 56,790 | 83,168; 85,589 | 95,126 |
| One | 59,384; 39,514 | 99,831; 75,970 | 105,373 |

It helps where threads are idle, but a busy one stops working on the next commit while the disk has this one. One thread is the default.

**Why it misses.** Four bare writers of 64 KiB, each write synced, reach 10,800 syncs a second on this disk: 173,000 pages, with no journal,
no client and no encryption. That is our shape, half of 128 writes in a commit while half wait, and it is 3.2 times qemu-nbd.

## Waiting while guests read

A swapping guest writes a page or two at a time and does not wait for them. So while there are reads, commits with 2 to 15 waiters are
kept 1 ms apart. One host of `steady` with swap disks, one run each, on a rule that differed only in how it saw that writes overlap:

| Spacing | Stall | Written for each dirty byte | Daemons, cores | Swap-out p50 |
|---|---|---|---|---|
| None | 1.92% | 1.76 | 1.93 | 631 µs |
| **1 ms** | 2.04% | 1.63 | 1.83 | 1.12 ms |
| 3 ms | 2.02% | 1.54 | 1.76 | 1.88 ms |

We expected less stall, from a loop with less to do, and a first run showed it. That was noise. It stays for the wear.
