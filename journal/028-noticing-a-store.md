# An unchanged page is recognised at eviction, not by a fault at its first store

## The problem

A page that leaves as it came needs no write. The pager has to know which those are.

## Options

**Write protection** (commit f9efc9b, removed in db4212b). A page that was not asked for by a store is installed
protected, and the first store to it faults. It is exact and costs no memory.

**Fingerprints. Chosen.** Every page is installed writable. The pager notes a 128-bit GMAC of what it installed, and compares at eviction,
when it has to read the page anyway for the DRAM tier. It also catches a store that wrote the same bytes.

Half of `steady` (one host, 25 s measured), one run each, one after the other on the same quiet 8-core VM:

| | Mean stall | Waits in guests | Of which in `compile` | All daemons, cores |
|---|---|---|---|---|
| Write protection | 1.14% | 153,161 | 62,854 | 1.77 |
| Fingerprints | 0.66% | 64,422 | 5,728 | 1.49 |

A protection fault costs nearly as much as a fault from DRAM, and it comes on exactly the pages that prefetching had
saved a fault on.

Two more were weighed on paper only. Comparing with the stored copy needs no memory, but a read for each eviction, some from the
pool. The kernel's asynchronous protection takes no fault to the daemon, but then cannot hold a store off during an eviction.

## What it costs

- 24 bytes for each page of guest memory, with the version: 0.6%. At 1.6x that is 1.6% of what is swapped out, beside the
  index. Keeping them for each frame instead of each page would save about a fifth.
- The store does not learn that a copy has gone stale until the page leaves again, so such copies take local NVM meanwhile.
- It is not exact. The key is secret and new for each pager, so two different pages match with a chance of 2^-120 even if an
  attacker chose them. A hash without a key would not do: a collision silently undoes a store.
