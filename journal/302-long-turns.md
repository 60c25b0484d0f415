# 302 Finding work that holds up a loop

## The problem

The benchmarks' guests are a hundred times smaller than Kestrel's, so work in proportion to a guest's pages or to a node's segments did not show in them.

## The metric

`tierswap_loop_longest_turn_seconds` is the longest time for which a loop has not looked for I/O, over the last one to two minutes. It is read without the loop's help, so it can be scraped while a shard is busy.
A timer that measures its own lateness would have been simpler, but it wakes an idle node and misses short turns. Asio does not report when a sleep ended, so the one handler that ends a sleep is timed in CPU time.

## What it found

`tests/full_index_rows.py` gives a host 47 million pages, and `tierswap sim full-node` gives a pool node 3 million segments. [Scale](689-figures-before-the-fixes.md#a-full-48-tib) has their figures.

**Removing a VM** of 6 GiB made a bystander wait for 179 ms, because one change of the journal forgot all its pages.

| Option | |
|---|---|
| Free the pages first, and then remove the VM | Wrong: after a crash in between, the VM would be served with some pages zeroed |
| Remove it at once, and release its space in the background | The cleaner and the catalog would meet live bytes that belong to no VM |
| **Record that it is being removed, free its pages in slices, and then remove it** | Every step is an ordinary change. A restart never opens such a VM, and finishes the removal |

A bystander's longest wait during that removal is now 4 ms. The removal itself takes 0.6 s, where it took 0.2.

## What is left

- A catalog is still sent whole to a new pair of nodes, and must fit one message, which limits a host to 320 GiB in the pool. Kestrel's hosts have 61 GiB there. Sending one in pieces changes what a recovery may rely on, and needs a model first.
- A full host takes 5 to 7 s to replay its index after a restart.
- A full pool node that starts builds its tables in one callback of 5.6 s. Hosts read from the partners meanwhile.
- From reading the code: when a memory guest detaches, its swap-cache copies are unmarked in one turn. So are all page tables searched when an extent's record headers are damaged.
