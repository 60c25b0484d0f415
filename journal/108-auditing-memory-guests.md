# Auditing memory guests

## The problem

Every client of [the independent check](090-final-check.md) had used a swap disk. The pager, which serves the main job, had been checked only
by its authors, and it is about to be spread over threads. So the audit needed a guest of its own, written from the documents and the attach
handshake alone, that would meet a race of a microsecond and know it. The handshake is now in [the formats](../src/attach/README.md).

## How a guest is judged

A store to memory is not atomic for a page, so the disks' search for one order does not fit. The options, of which only the last was built:

| Option | Trouble, on paper |
|---|---|
| A lock for each page | No two threads would ever meet on a page, which is the case to be tested |
| Threads share words, and the checker searches for an order | Tens of millions of stores a second cannot be written down |
| **Each of four threads has its own lane of every page** | Only a free crosses lanes. What races a free may leave zeros, or a torn lane; nothing else may |

A lane has a stamped body and a word. To *hammer* is to exchange the words of some pages for half a millisecond, comparing each with the last one stored,
so an undone store is seen even if the next would have covered it. That loop is C++, as Python runs one thread at a time. Its targets are:

- **Pages that are leaving.** The guest asks the kernel which are resident, and hammers those without setting their accessed bits.
- **Pages that are arriving.** All threads share one cursor, and store, hammer and free just ahead of each other's scans.
- **Pages just freed.** The hammer starts as `madvise` returns.
- **Pages that seem unchanged.** A quarter of the memory takes turns among zeros and two other contents.

The frames are counted after every access. A guest may be stopped only if a disk was harmed during its life, with a message that names a page which it was waiting for.
Half of all guests share accessed bits. Two guests run in every scenario that populates its cluster, and `paging.py` has eight scenarios of their own.

## Can it fail?

`tests/audit_test.py` has doctored lives. We also ran `hammered`, which lasts half a minute, once against each of these, on an eight-core machine.

| Bug | Complaints |
|---|---|
| None, in each of four runs | 0 |
| `eviction-without-protection`, from `tests/planted` | 13,773 |
| `move-ignores-a-change` | 478 |
| `late-read-is-returned` | **0.** The swap disks of other scenarios caught it three times |
| One hole in a hundred is punched again 50 µs later | 280 |
| One page in a hundred is copied just before it is protected, not after | 4 |

The last two were made by a library preloaded into the daemon, which is not kept. The last one's window is a system call wide.

## Wrong guesses

A hammer at first made 1,000 rounds. A guest with 16 frames then faulted in every round, one access took 45 s, and the checker called it a hang. It now runs by the clock.

A guest that was killed by a signal was at first replaced without a word, and so would have passed. Its death is now a complaint.

## `broken_link`

It cut a host from two pool nodes until every page of a busy disk had been written. That disk's other clients also wrote parts of pages. Such a write must read its
page, waits if both copies are behind the cut, and holds up later writes to it: the scenario then waited for itself. The requirements say that swap-ins wait, and [the promises](../docs/promises.md) state
this very case, so **the test was wrong**. It could have been the system, had a swap ever sent part of a page.

Now a second disk of the same size, whose clients send only whole pages, must be written in full during the cut. The first is written as before, and still none of its writes may be
refused; the cut lasts until they end, or for 15 s more, which is longer than a write is held. The pool grew from 64 to 96 MiB a node, and its quotas from 37 to 65 MiB.
