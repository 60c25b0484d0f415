# 235 A corpus of server programs

## The problem

`heat` stalled a quarter as much as `naive` on `steady`, and about as much on server programs that it had not seen. `steady` flatters a policy in two ways.
Three of its five traces are batch jobs, so many faults are first touches or reads in order. And a warm guest writes its pages by number and then runs so slowly that
most of them are never used again: the order of recency with which it starts has nothing to do with its program.

## Recording a server

The recorder kept a whole run, from start to exit. For a server, that is mostly the loading of its data. It now keeps an excerpt: 800,000 accesses from the moment
when the load's driver says that the server has settled. Then it ends the program, so that no shutdown is recorded either.

- **Valgrind was fast enough.** We expected to need another method for the JVM and Go, such as sampling accessed bits, which loses the order of accesses. Nine of the twelve took
  under three minutes. Go needs `asyncpreemptoff=1`, MariaDB a smaller reservation of addresses, and memcached a matching limit on open files.
- **An excerpt has no frees.** Collectors unmap memory and map more elsewhere. Numbered by address, such a trace would have a larger `memory` than the program ever held, and 1.6x would be a fiction.
  A guest's kernel gives a freed page to the next request and tells the host nothing, and the excerpt does the same.
- **Pages that the excerpt never touches are kept,** since the program does hold them. They are 0 to 29% of the programs in `servers`, and 37.5% cannot be resident.
- **One recording was useless.** The program had written large buffers at its start and never used them again, so an LRU had no misses at all. It was recorded again with smaller buffers,
  after the programs had been split and before any policy had run on it.

These are the programs of `servers`, with the misses of an exact LRU at 1.6x in one pass over the excerpt:

| | MiB | Touched | Writes | Misses | A page compresses to |
|---|---|---|---|---|---|
| `leveldb` | 119 | 93% | 37% | 37,555 | 67% |
| `memcached` | 123 | 88% | 72% | 54,479 | 57% |
| `sqlite-mail` | 113 | 93% | 52% | 45,073 | 68% |
| `go` | 138 | 100% | 25% | 44,227 | 35% |
| `java-h2` | 165 | 71% | 34% | 11,795 | 41% |
| `node-catalog` | 104 | 90% | 17% | 58,595 | 55% |

## Starting with the true order of recency

A guest with 167 swap-ins a second replaces its 12,000 absent pages in 72 s, which is longer than a run. So the order in which it warms decides what the run measures. We weighed three ways, on paper:

| | For | Against |
|---|---|---|
| Replay a pass flat out | Also gives a history of frequency | 42 million accesses and 2.5 million faults before each run, and too fast for any tracker to see |
| Begin each trace file with its pages in the order of recency | Older builds can run it | Every guest enters at the same place, the trace cannot loop, and the clock does not wait for the warming |
| **`warm_by_recency`: write each page once, in the order of its last use before the guest's place in the trace** | An LRU starts exactly as if it had always run, at no extra cost | A new key. A policy that counts uses starts with no counts |

The key is off by default, so the older scenarios are unchanged.

## Sizing the scenarios

Each host has 30 guests, as Kestrel's do: five of each program, at about 400, 150, 150, 67 and 67 misses a second. One factor then scaled all speeds until an exact LRU,
replayed from each guest's own place in its trace, averaged 5,000 swap-ins a second a host in the measured 40 s. The hosts of `servers` have 4,882 and 5,100.

The tiers are 80% full before compression, and the DRAM tier is 16/180 of the swapped bytes, as at Kestrel. With Kestrel's share of local NVM, these pages would all fit there once compressed.
So local NVM is four fifths of their compressed size, which puts at least a fifth of them in the pool whatever the policy does. After compression the pool has much room; `packed` is the scenario without any.

Scattering and backups are keys of a scenario, and not more files. Scattering is a full random permutation, which is the worst case: a real guest keeps some short runs.
The backups of `servers-backup` double the swap-ins, to about 10,000 a second a host.

## What it does not show

The traces have no guest kernel and no page cache. The programs are real, but their requests are generated. A slowed trace slows its garbage collections too, so they are gentler than real ones.
