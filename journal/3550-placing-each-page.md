# 3550: The daemon places each page, and a NUMA node has no account

## The problem

Independent testers (models) had guests killed in ten ways under the default `sharing`, M1 to M10. Five came from one design: a set of NUMA nodes was an enclosure, like a cgroup ([2661](2661-what-else-bounds-a-loan.md), [3053](3053-minimums-on-a-bound-numa-node.md)). But Linux charges a cgroup for exactly its guest's pages, while a node gets whichever pages Linux likes, of bound guests and unbound ones. The daemon neither granted nor evicted by node, so that account was a guess.

## The rule

Guests get memory from the machine and from each limited cgroup, after everything that was promised there. A node is never promised, and no page goes to a short node while another has room.

- **A node is roomy** while it has the reserve of loans, 128 MiB and a sixteenth, or half of the machine's average. The best node always has that. Without the second half, no binding would hold on a host that is fully sold.
- **Each fill** binds its thread to the roomy nodes that the guest wishes for, or else to any roomy ones. Within 32 MiB and a 64th of full it only prefers them. A reading lasts 50 ms or 8 MiB.
- **A file's policy** comes before a thread's, so it has to go. It stays while every node is ample, or while it is strict and its own nodes are. Otherwise the daemon moves it, for the 2 MiB that it is filling, to the page of notes with those pages' versions. Linux keeps a policy for each range of a memfd, so the wish outlives the daemon.
- **Unpaged guests** are measured every second from `/proc/PID/maps`. What they have yet to touch is kept from loans in the machine and in their cgroups. If it is bound, it also counts as used on those nodes, unless that would push pages onto a node that is really short. While it does not fit there, loans are called in, and paged guests' pages are moved off with `move_pages`.
- **A reading that fails,** or a census over 5 s old, lends nothing new and promises a running guest nothing more.

## Options

| Option | Outcome |
|---|---|
| A table of limits and victims for each node | On paper. It keeps bindings, but needs eviction by node for unbound guests too. Days of work |
| The library notes the wish, and the RAM never has a policy | Tried in a study, and it passed the testers' scripts. Every guest that runs during the upgrade loses its binding, and every fill on several nodes makes a system call more |
| **The daemon moves the policy when it must** | Chosen. The library is as it was, so a guest of 0.4.0 takes the same path as a new one. With ample nodes a fill makes no system call more |
| Change the file's policy around each spilled fill | On paper. Two calls under the daemon's `mmap_lock` for each page, in what may be a host's steady state |
| A mere preference | It spills only from an empty node, where a confined QEMU's own next page is fatal (M4) |
| Lend nothing beside a bound, unpaged guest | Tried in that study. One pinned guest would end all loans for good |
| `sharing = "all"` by default | On paper. Entitlements fill a node too |

## Three exceptions that went

- **An unpaged start** went ahead after 20 s although it was still owed memory. It now waits while the debt shrinks. After 20 s without progress, or without a daemon, it fails by name unless its RAM is available.
- **Loans** could be as large as the pool's room, and the pool may be away when they are due. They now fit local NVM. A host whose NVM is full lends none of the machine's memory.
- **A daemon that cannot find pins** let guests grow to their whole RAM. They now grow only into what nobody holds or was promised, and then wait. Waiting at the limit itself would freeze guests on an empty machine.

## What a tester found

An independent tester (a model) had guests killed in three ways by the first version.

- **A plugged DIMM's binding** was missed, since bindings came from the command line. Once a QEMU's mappings differ from that, `numa_maps` is read. It walks page tables, so that happens only twice for each change.
- **An idle, bound, unpaged guest** made its node look full, so another node was the only roomy one until it had nothing left. A node must now be roomy as it really is, too.
- **Repaid loans freed the wrong node.** The coldest pages lay on the guests' own node, and the spilled ones stayed as entitlement. Hence the moves.

## What it costs

- A binding gives way, and spilled pages come back only by swapping. A guest is no longer refused for its node.
- While any node is short, a fill makes one more system call for each page, and up to four for its thread.
- A guest of 0.1.0 has no memfd for wishes, so a spilled range may lose its binding. So does any guest's under a daemon of 0.4.0.
- Under the default `sharing`, the daemon reads every process's `exe` link each second.

## What is left

- A page is not moved off a node if its guest has it unmapped, or has a cpuset without another node.
- Not counted: virtio-mem, and pages that KSM has merged. Under another `sharing` there is no census.
- The DRAM tier's pages are not placed, and can use a node's reserve as any program's can.
