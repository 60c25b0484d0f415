# 430. The load of hundreds of hosts on a real pool

## The problem

A machine holds a few dozen real hosts, and Kestrel has 50 for each pool node. The pool client, the catalogs and the commit protocol are about to change, so whatever
stands in for the hosts must follow them without being rewritten.

## Options

| Option | Result |
|---|---|
| Requests made by hand | A throwaway one of 130 lines found the limit first. It did not hedge, retry or use etcd, it mishandled a failed catalog, and its rates of catalogs and counters were inputs. A cheaper protocol could not have shown as a gain |
| The pool client alone | It needs an index, a journal, a mover and the start's checks around it, which is the shard |
| Real daemons with small guests | 1.1 cores a host with memory guests, and 3.5 with swap disks (polling included) |
| **The shipped shard, on NVM in memory, with no guests** | Chosen. 0.07 to 0.17 cores a host with memory guests, and 0.3 to 0.6 with swap disks |

`lab/fleet/checked_vm.cc` makes the only calls on the data path: swap in, seal, swap out, free, and "is this page in the pool?".
The hosts run in a process for each core. A shard is never destroyed in a daemon, and one that halts ends its process, so threads would have needed new ways to stop.

## The load

- Work falls due at random at a fixed rate, whether or not earlier work has ended. A real guest waits for each fault, so a slow pool would be offered less, and look healthy.
- A host has 30 VMs. The busiest tenth of the VMs, and of a VM's pages, are drawn 46% of the time. Reads and changes take only pages that are in the pool then.
- A memory guest changes five pool pages at a time, a tenth of a batch of evictions. Its other swap-outs send the pool nothing, and are left out.
- A swap disk's writes come one by one. The 4,500 a second that stay local are nearly empty pages, which saves the generator work that the pool never sees.
- Pages compress to a half. Promotion and the DRAM tier are off, or they would change the rates.
- In the storm a quarter of the hosts each write 131,072 new pages a second into a full disk. They free their oldest pages as they go. Otherwise 20 s would take 11 GB of disk for each such host.

## Against real hosts

Requests a second from each of two hosts to four pool nodes, on an idle 32-core AMD EPYC VM, one run each. The real hosts had 30 guests that wrote at random, about 4,900 swap-outs a second,
and about 720 pool reads where the emulated ones have 500. Their requests were counted as they entered TLS.

| | Memory guests: real | emulated | Swap disks: real | emulated |
|---|---|---|---|---|
| Reads | 730 | 504 | 720 | 505 |
| Catalogs | 125 | 102 | 145 | 170 |
| Commit counters | 7.5 | 6.4 | 1,733 | 1,939 |
| Grants | 4.8 | 4.8 | 3.7 | 5.4 |
| Drops | 2.2 | 1.2 | 2.2 | Under 1 |
| Segments | 2.2 of 1.6 MiB | 4.8 of about 0.24 MiB | 3.4 of 1.7 MiB | 4.6 of about 0.22 MiB |

The real guests' pages were incompressible, and more of them were in the pool, which explains most of the bytes. But the emulated segments are smaller too: a shard uploads 1/128 of its NVM at a time,
and 256 MiB for each of 400 hosts would be 100 GiB of memory. `--host-nvm 256MiB` gives segments of the full size, and storming hosts always have that.

## Figures

`tierswap bench fleet --pool-nodes 4 --hosts N` at 6811bd37, which is 0.1.0 with fixes and no work on speed, on that machine. Each row is one run. Those with under 200 hosts and no storm
had `--warmup 6 --seconds 10`. No page was wrong, lost or refused in any.

| Guests | Hosts for each node | `done` | Read p50; p99, ms | Commit p99, ms | Cores a node | Busiest thread | etcd's cores | Generators' lag p99, ms |
|---|---|---|---|---|---|---|---|---|
| Memory | 0.5 | 1.00 | 0.31; 1.2 | 12 | 0.28 | 17% | 0.2 | 0.5 |
| Memory | 4 | 1.00 | 0.38; 1.5 | 22 | 1.1 | 59% | 0.9 | 0.7 |
| Memory | 8 | 1.00 | 0.41; 2.3 | 47 | 1.4 | 81% | 3.1 | 0.7 |
| Memory | 16 | 1.00 | 1.8; 14 | 168 | 1.4 | 99% | 3.9 | 0.9 |
| Memory | 25 | 1.00 | 9.7; 28 | 345 | 1.4 | 100% | 2.9 | 1.2 |
| Memory | 50 | 0.50 | 89; 290 | 4,500 | 1.4 | 89% | 4.5 | 8.7 |
| Memory, again | 50 | 0.50 | 106; 596 | 5,200 | 1.4 | 89% | 4.3 | 16, a limit |
| Swap disks | 0.5 | 1.00 | 0.37; 1.7 | 17 | 0.66 | 36% | 0.3 | 0.5 |
| Swap disks | 4 | 1.00 | 0.52; 2.0 | 38 | 1.2 | 83% | 3.9 | 0.5 |
| Swap disks | 16 | 1.00 | 6.9; 39 | 224 | 1.3 | 92% | 2.6 | 4.6 |
| Swap disks | 50 | 0.04 | 688; 5,300 | 11,000 | 1.2 | 93% | 3.6 | 16, a limit |
| Memory, `--storm --storm-rate 32768` | 4 | 1.00 | 0.67; 14 | 345 | 1.4 | 68% | 3.2 | 3.0 |
| Memory, `--storm` | 4 | 0.10 | 1.0; 21 | 4,900 | 1.3 | 73% | 2.9 | 3.8, and a loop at 99% |

- At 50 memory hosts a node, the reads are done and 1% of the changes are.
- etcd is on the data path: it takes three or four cores from 8 memory hosts a node on.
- At the storm's full rate the limit is the shard's own loop, which took 67,000 pages a second. A host would meet it too.
- The generators' lag is part of each read's time, and its p99 is 0.5 ms on an idle machine. A read p99 near 1 ms must be read with that in mind.
- 200 hosts with swap disks take 23 cores to emulate, so a 32-core machine is at its limit there until commits cost a host less.
- At 50 memory hosts a node, 440 read requests a second were counted for 500 reads. The difference was not explained.

## What went wrong

- The pool was first half as large again as the hosts' reservations. From eight hosts on, each then asked for 30 grants a second in place of 5, and hosts of 256 MiB uploaded nothing in 16 s:
  with less than 40% of the pool free, a host runs its own disk fuller. The pool is now two and a half times the reservations. One later run of 16 hosts still asked for 27 grants a second, and why is not known.
- The counter of requests assumed that each has a body. At 50 hosts a node some have none, because hosts relay puts between nodes that take each other for dead.
- A wrong guess: that a saturated pool would soon show as `done` below 1. At 25 hosts a node its loops were 100% busy and all was still done, because catalogs batch: 7.5 a second in place of 102.
  The read p99 and the busiest thread show the limit long before `done` does.

## What it does not show

- A host has about 12 MiB in the pool, where Kestrel's has 61 GiB. Its catalog is small, and the nodes read from their page cache.
- Reads go through the shard's loop and its connection. A real fault thread sends the same request on a connection of its own.
- The pool nodes and etcd share one disk, and the network is loopback.
- `commit_us` is the whole swap-out, with a local commit of 100 µs and any wait for room.
