# 2723. Reads beside long transfers

## The problem

With direct I/O, a demand read's p99 beside intake was 13 to 94 ms. A commit gave the device all of its data at once, which is tens of MiB, and a read waited behind that. Repair does the same with reads: four threads each read a whole segment.

## Options

With fio on one virtual disk, noisy machine, one run each. The writer syncs after every 32 MiB.

| Writes in flight | MB/s | Read p50, ms | Read p99, ms |
|---|---|---|---|
| 8 of 4 MiB | 1,114 | 3.1 | 26.6 |
| 4 of 1 MiB | 938 | 2.6 | 24.8 |
| 1 of 1 MiB | 1,304 | 0.16 | 0.98 |
| **4 of 256 KiB** | 1,813 | 0.58 | 1.25 |
| 2 of 256 KiB | 1,235 | 0.25 | 1.12 |
| 2 of 128 KiB | 983 | 0.19 | 0.63 |

| Long reads in flight, two runs | MB/s | Read p50, ms | Read p99, ms |
|---|---|---|---|
| 4 of 2 MiB | 666; 909 | 8.8; 9.0 | 46; 27 |
| **4 of 256 KiB** | 1,226; 1,248 | 0.70; 0.68 | 1.7; 3.5 |

The jump between 1 and 4 MiB is far more than the bytes explain. The likely reason is that the device's queue is full at about 256 scattered pages, and that the kernel's scheduler then holds reads back too. That was not checked.

## The choice

A thread keeps at most 1 MiB in flight, in pieces of 256 KiB, and starts more when half has ended. Long reads go in the same pieces. It applies to a host's commits too.

By Little's law, 1 MiB carries 8 GB/s if a piece takes under 130 µs, which NVM does (paper). A network disk that takes a millisecond gets about 1 GB/s. A bound that adapts to the reads' latency would serve both, but it is another feedback loop beside the permits', and nothing measured here needs it.

## The result

`bench intake --nodes 2` on a quiet machine, two runs each. The second row also has [fan-out](2721-fan-out-in-place-of-the-relay.md), and stores 30% more. Both nodes write to one disk, so up to 2 MiB are in flight.

| Beside full intake | Read p50, ms | Read p99, ms | Grant p99, ms |
|---|---|---|---|
| Before | 0.41; 0.65 | 13.0; 13.7 | 4.0; 4.9 |
| After | 0.65; 0.69 | 3.4; 4.2 | 3.9; 4.3 |
| The bare disk, in writes of 16 MiB | 5.3 to 6.0 | 6.0 to 9.4 | |
| The bare disk, in writes of 256 KiB | 0.15 to 0.17 | 0.29 to 0.33 | |

**That misses the target of 2 ms.** Grants never touch the disk and have the same p99, so what is left may lie in the threads or the probe, and not in the device. Reads beside repair were measured only with fio.
