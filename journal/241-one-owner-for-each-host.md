# One owner for each host

## The problem

A host with several threads had a shard for each, with an equal part of its DRAM and NVM and an account of its own in the pool. A VM could be refused while another shard had room.
The thread's number was part of each disk's name and each owner's id, so the count could never change, and a host that had lost its disk needed as many threads as before.

## Options

| Option | Trouble |
|---|---|
| Shards that share nothing. Built; 66a0b44 still has it | The above |
| Shards that lease extents and credit from a common owner (on paper) | Several writers for one journal and one catalog, and still one core for a large VM |
| **One shard, with the work for each page on other threads. Chosen** (ea1aebf) | The loop is a limit |

Faults already have a thread for each guest. Packing and sealing for memory guests, and the authentication of moves, run on a pool of workers, which `threads` now sizes. So the loop keeps only the bookkeeping,
state still has one owner and no locks, and the simulator runs the shipped logic. `make tsan` checks the threads, which it cannot see. It found nothing.

## What it costs

Swap disks are still packed and encrypted on the loop. At 80f2025 eight shards served about seven times the NBD reads of one, and that setting is gone. With the default of one, nothing changes.
A host's catalog must fit one message, so it may have at most 320 GiB in the pool. Kestrel's hosts need 61 GiB.

## Overload

In simulation, with the tiers 80% full and the disks' bandwidth limited, a host did at best 7,544 swap-outs a second. Offered twice that, it did 7,492, and refused none. The unit test `Overload` repeats this.
