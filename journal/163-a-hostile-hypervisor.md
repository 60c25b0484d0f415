# A hostile hypervisor

## The problem

One thread serves the faults of all guests of a shard. We went through every call that the daemon makes on a guest's descriptors, and asked how long the guest can make it last.

## What was mended

| A guest can | Before | Now |
|---|---|---|
| Free all its memory, again and again | The loop visited every page without a break, and punched the range a second time | The punch is on another thread, and the loop yields every 4,096 pages |
| Attach again and again | Each attach builds tables for every page | Attaches to one VM are 250 ns a page apart, about a second for 16 GiB |
| Exit with much memory | The daemon held the last reference, and freed it all on the loop | Another thread closes the file |

We measured the first, with a 16 GiB guest that frees in a loop and a neighbour that reads random pages for 3 s. These are single runs on an overloaded machine. The other two were found by reading.

| The neighbour | Reads | p99 | p99.99 |
|---|---|---|---|
| Alone | 74,000 to 101,000 | 0.2 to 0.3 ms | 6 ms |
| Before | 10,750 | 10 ms | 52 ms |
| Now | 26,992 | 3 ms | 14 ms |

With 4 GiB the difference was lost in the noise. We also considered making a guest rest in proportion to the time that its events took. On a busy machine that would punish guests for the daemon's being preempted.

## What was not

**Kernel locks.** Installing a page takes a lock on the guest's address space, and punching a hole takes one on its file. A process that can stall the kernel while it holds either, with a userfaultfd or FUSE,
blocks the shard. So can a descriptor whose closing blocks. The cure is to make every such call on a thread of that guest's own, which adds a wake-up to each fault: 40 µs in [journal 026](026-where-a-fault-is-served.md).
A watchdog that kills the guest would also kill innocent ones on a slow machine.

**The resident limit.** It is the guest's own statement, and a process can write to its memfd or call `malloc`. The kernel charges installed pages to the guest's cgroup, so the daemon gives it nothing that it could not take.

Neither is worth its price while a hypervisor runs as the daemon's user, since it can then simply send the daemon `SIGSTOP`. A tenant inside a VM can do none of this.
