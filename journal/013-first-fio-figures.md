# The first fio figures, and where the time goes

Measured on processes, on one 32-core VM that was busy with other work (load average 16 to 27), with the naive policy
and no added latency. These are single 2 s runs of each, so trust only large ratios. `tests/fio_rows.py` repeats them.
Each cell is operations a second; p50/p99 in µs; the server's CPU µs an operation.

| | Write 8 x 16 | Read 8 x 16 | Write, depth 1 | Read, depth 1 |
|---|---|---|---|---|
| tierswap, 1 thread | 19,361; 6,455/9,110; 57 | 51,729; 2,376/3,883; 18 | 1,242; 684/1,942; 413 | 7,301; 98/395; 60 |
| tierswap, 8 threads | 53,824; 1,729/5,603; 66 | 486,376; 257/627; 10 | 1,198; 750/1,663; 446 | 9,264; 78/342; 52 |
| nbdkit | 20,183; 5,931/12,648; 260 | 424,003; 161/3,097; 18 | 1,735; 477/1,319; 213 | 7,733; 107/297; 87 |
| qemu-nbd | 34,456; 2,998/11,469; 98 | 147,237; 840/1,942; 36 | 1,562; 578/1,090; 320 | 3,872; 222/510; 128 |

With a thread for each VM, reads match nbdkit and writes are 1.6 times qemu-nbd's, where we want 4. At depth 1 the peers
write faster: they block in one thread, and we pay two wake-ups (see [011](011-the-nvm-file.md)).

## What the profile says

We expected compression, encryption and system calls. The largest item was glibc's `malloc` and `free`, about 30% of the
write row's samples: a page passes through several 4 KiB strings, which are too large for its per-thread cache. After that the profile is
flat. LZ4 and sampling the DRAM tier take about 5% each; in the read row, receiving, sending and `preadv2` take 8%, 15% and 15%.

Other allocators, preloaded into one shard, two runs each:

| | Writes 8 x 16 | Reads 8 x 16 | Peak memory, MiB |
|---|---|---|---|
| glibc | 19,708; 29,242 | 52,023; 64,169 | 159; 159 |
| mimalloc | 43,330; 31,035 | 102,677; 66,394 | 196; 180 |
| jemalloc | 39,598; 33,906 | 68,043; 68,430 | 197; 196 |
| tcmalloc | 35,448; 39,560 | 84,144; 77,465 | 183; 182 |

All three are faster, and all cost 20 to 40 MiB of a budget of 64, so none was linked then (jemalloc is now: [027](027-where-the-waiting-went.md)). The peak includes a DRAM tier of 64 MiB,
and is probably set by the 1 MiB writes that fill the VMs: 32 MiB of them are in flight, each held about four times.

## Polling

A trial loop that stayed awake for 400 µs after any event took a read at depth 1 from 98 µs to 42 (p99 from 395 to 94) at no more CPU
an operation. A write's p50 was 383 µs, against 403 to 750 in the sleeping runs, for about twice the CPU. The trial had no regard
for scarce cores, and was not kept.

## On an overloaded machine

Two later rounds of `tests/fio_rows.py`, with a load average of about 67. They show how far the figures move.

| A second; p50/p99 µs; CPU µs each | write 8 x 16 | read 8 x 16 | write 1 x 1 | read 1 x 1 |
|---|---|---|---|---|
| tierswap, threads = 1 | 10,564; 11,600/26,083; 63 | 31,256; 4,080/7,700; 22 | 447; 1,450/7,045; 457 | 34,126; 25/73; 18 |
| tierswap, threads = 8 | 51,425; 1,909/8,225; 57 | 513,981; 247/440; 9 | 740; 725/6,586; 358 | 32,386; 27/82; 20 |
| nbdkit | 19,211; 5,997/16,712; 126 | 196,705; 189/7,242; 20 | 317; 3,883/7,307; 394 | 24,931; 30/111; 24 |
| qemu-nbd | 16,651; 6,586/38,535; 115 | 93,943; 1,106/6,128; 35 | 299; 3,916/25,559; 417 | 5,719; 127/741; 90 |
| tierswap, threads = 1 | 13,828; 8,290/18,743; 50 | 35,225; 3,359/11,469; 20 | 384; 2,040/8,585; 429 | 32,773; 27/80; 20 |
| tierswap, threads = 8 | 28,016; 3,457/19,792; 59 | 416,639; 251/2,540; 9 | 315; 3,916/8,028; 539 | 29,705; 28/102; 21 |
| nbdkit | 29,954; 3,850/12,255; 100 | 224,039; 185/6,455; 18 | 714; 317/6,783; 217 | 25,227; 29/103; 24 |
| qemu-nbd | 16,124; 7,569/21,103; 120 | 100,608; 979/6,193; 30 | 702; 309/7,504; 235 | 6,909; 83/1,204; 61 |
