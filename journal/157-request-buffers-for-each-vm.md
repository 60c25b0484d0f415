# Request buffers for each VM

## The problem

With the pool down, an outside check sent one 8 MiB read to one VM. Another VM's write was then neither saved nor refused in 30 s.
[Journal 083](083-a-bound-on-memory.md) had given each connection 128 KiB of its own and let it borrow the rest. The long read held all that could be borrowed, and the
other VM's sixteen waiting reads held all of its own part. We had thought of held writes, which end within the hold time, and forgotten that a read may wait for ever.

The bound was also for a connection, not a VM: 64 connections and one 64 MiB reply, for each of any number of VMs.

## What we changed

A VM has one budget for changes and another for reads, and each connection may always have one 64 KiB piece in each, so a client that reads no replies does not block the VM's other connections.
Borrowing remains, because it lets one busy VM keep 4 MiB of writes in a commit, but no request needs a loan. The other options below were weighed on paper only.

| A read that waits for the pool | Against it |
|---|---|
| Keeps its buffer, in the budget for reads | Writes pass it only until that budget is full and the socket is no longer read |
| Allocates its buffer when the data arrives | Each still holds about a kilobyte of coroutines and a call to every pool node, ten times a second |
| **Is parked as a 32-byte header** | Something must say when to park it, and when to start it again |

The host's estimate of which pool nodes answer does that. We first meant to use the pager's `is_cut_off`, but that is also true when one node of two is down, and reads then work.
The estimate can be wrong both ways. So a read that has run for 2 s is parked whatever it says, and a few parked reads at a time are tried for real.
Past 65,536 parked reads we answer ENOMEM: not reading the socket would block writes, and hanging up would leave them unanswered.

| A reply that is longer than the budget | Against it |
|---|---|
| Held whole, one for each VM, as before | 64 MiB a VM, or 2 GiB a host |
| Held whole, one for the host | A client that does not read it blocks every other VM's long read |
| NBD's structured replies | The kernel's client and simple ones do not ask for them, so another way is needed anyway |
| Sent in pieces at once | The header says success first, so a lost page could not be answered with EIO |
| **Read once to check it, and again to send it in pieces** | Twice the reading. Swap never sends such reads |

## Elsewhere on the host

| Shared by a shard's VMs | Finding |
|---|---|
| The 4,096 calls to a pool node, and that node's 4,096 for each host | One VM could take them all. Now it has at most 256 pool reads under way. Sixteen VMs together can still fill them, and reads are then retried |
| The loop | A session now yields after 512 KiB of requests. A long trim already yielded every 16 MiB, but 512 could run at once; now 64 can |
| Open files | Bounded for each VM, and checked when it is added |
| Prefetches, and drops of spare copies | Already bounded for each VM |
| Promotions | One write budget for the shard. A VM that spends it makes others' pool reads no slower than they were, so we left it |
| The offload thread | First come, first served, but each pager has a bounded number of batches there |

## Cost

Measured with fio on processes, one thread and eight VMs, three runs of each build in turn. The machine was overloaded (a load of about 60 on 32 cores), so only large differences would show.

| | Before | After |
|---|---|---|
| 4 KiB writes at depth 16, thousands a second | 19 to 23 | 18 to 30 |
| 4 KiB reads at depth 16, thousands a second | 71 to 93 | 70 to 77 |
| 4 KiB reads, one VM at depth 1, thousands a second | 41 to 57 | 48 to 52 |
| 1 MiB writes at depth 16, MiB/s | 239 to 312 | 288 to 349 |
| 1 MiB reads at depth 16, MiB/s | 566 to 842 | 636 to 802 |
| 32 MiB reads, one VM, MiB/s | 331 to 423 | 293 to 380 |
| Peak resident MiB, where 130 are allowed | 115 to 123 | 119 |

Reading long requests twice cost about a tenth in each pair of runs. Small reads at depth may have become slower too; these runs cannot tell.
