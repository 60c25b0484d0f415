# 477. A swap disk's reads

## The problem

`steady --guests nbd` stalls 3.2 to 3.9%, nearly all in reads. A guest's median read takes 160 µs, of which the daemon times 20 for the DRAM tier and 46 for local NVM. The rest is two sockets and two sleeping cores.

## Options

Designs took turns as in [474](474-a-fault-step-by-step.md), in two runs with 450,000 and 330,000 reads. The first is the commit "Try serving a swap disk on its client's core". Each cell has the mean read and its p99, in µs.

| | Without | With |
|---|---|---|
| **The disk's thread asks the pool itself for a lone page** | 222; 1,351 | 201; 808 |
| The same in the second run | 235; 1,353 | 207; 781 |
| It also polls for the answer | 207; 781 | 203; 762 |
| No polling for the next request | 212; 1,108 | 224; 1,112 |
| Polling for 100 µs in place of 530 | 209; 1,123 | 232; 1,130 |
| Real-time priority in place of polling | 212; 1,108 | 229; 1,231 |
| That, and following the client to its core | 212; 1,108 | 231; 1,220 |
| Writes wait up to 2 ms for each other | 216; 1,135 | 216; 1,118 |
| Workers compress every write | 216; 1,135 | 231; 1,199 |
| The shard does not poll after a report of reads | 221; 1,103 | 218; 1,145 |
| Three system calls fewer before the reply | 224; 1,144 | 216; 1,112 |

## The choice

Only the first is kept. [320](320-a-thread-for-each-swap-disk.md) had found no gain from it on 8 cores. The thread blocks for up to 3 ms, so it does that only for a read that has no other beside it.

The last row is a real 3%, but one of its calls times the loop's longest turn, and another is every loop's first look for input. It needs a leaner loop for swap disks.

**A wrong guess.** We expected the client's core to halve the wait, as it does for a memory guest. But the client cannot be bound, since it runs and starts threads at any time, and probably each answer to a write moves it.
Sending a write also took the client 67 µs in place of 22, which stall does not count.
