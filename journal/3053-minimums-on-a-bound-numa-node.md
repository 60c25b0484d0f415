# 3053 Minimums on a bound NUMA node

## The problem

A guest gets its minimum whatever [its enclosures](2661-what-else-bounds-a-loan.md) allow, and Linux kills a process when a node with a strict policy is full. Admission looked only at the whole machine, so two guests could each be promised three fifths of one node. We knew this by reading.

Admission cannot see the nodes: a guest attaches within QEMU's `mmap`, and `mbind` comes afterwards.

| Option, on paper | Verdict |
|---|---|
| Stop the guest when the budget's poll first finds its nodes | By then it may have arrived, and its source have ended |
| Parse `host-nodes` from the command line | A second reader of QEMU's options, for what the kernel can be asked |
| Let the minimum give way | A default quota cannot hold what lies below it |
| Turn the strict policy into a preference | Nothing is killed, but pages would spill whenever the node is full of cache |
| **The library asks again after each `mbind`, before the guest runs** | Chosen |

The question is a free of no pages at the end of the memory, which every earlier daemon answers and ignores. A refusal ends QEMU with the node's name and its room.

A guest that spans two nodes used to count with its whole minimum on each. That would have refused guests that fit, so a minimum now counts by the share of 16 samples that are bound to a node.

## What is left

A DIMM that is plugged into a running guest is not checked, since the only refusal at that point would end the guest. A host with one node is never affected.

## Evidence

In an emulated machine with two nodes (`tests/kernels/placement.py`), a guest whose minimum is three fifths of a node starts, and a second does not. A third, with a quarter of its RAM on that node, does.
