# N2421: The search for pins moves pages off their NUMA node

It concerns only a daemon that cannot use BPF, and so [moves its victims](1301-k1-pinned-stores.md). It is fixed.

## How it showed

On an emulated Linux 6.12 with two nodes and its BTF hidden, a guest that was bound to node 1 rewrote random pages. Afterwards 130 of its 6,000 resident pages were on node 0, where the daemon ran.

## Cause

Linux 6.1 takes a moved page's new frame by the file's policy, and 6.12 by the calling thread's. A victim that the guest then stores to stays where it was put. The search had assumed the first rule, and its test looked only at the policy, on a machine with one node.

## Fix

The victims of each node are moved apart, by a thread that prefers that node meanwhile. That keeps any placement, whether a policy or a cpuset made it.

| Option, on paper | Why not |
|---|---|
| Name the page's node to `mbind` or `move_pages` | Both skip a page that is there already, and the first would replace the file's policy |
| Give the thread the file's policy | It misses a cpuset, and a file may have a policy for each block |
| Bind the thread to the node | If that node is full, no page moves, so all seem pinned just when they should leave |

## Cost

A batch waits for every core once for each node that its victims are on. If a node is full, a victim may still move to another, and it stays there if the guest stores to it in time.

## Test

`VictimsPlace.EachStaysOnItsNode`, which `tests/kernels/placement.py` runs without BTF, on an emulated machine with two nodes. It fails on 6.12 without the thread's preference.

That machine has one processor, and its second node has only memory. With four processors, 6.12 died of a stray `int3` as systemd started, in 3 of 11 runs of `under_systemd`, each time before the host's unit ran. Two sockets were blamed at first, wrongly: it also died with one. It looks like the emulator running code that another processor has just patched, and enabling a cpuset patches the kernel too.
