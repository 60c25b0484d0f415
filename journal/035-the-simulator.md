# How the simulator decides that an answer is wrong

## The problem

A stale page needs several rare things at once: an overwrite in mid-move, a node that is cut off, and then a lost disk.
Real processes meet a few such coincidences an hour. And once disks are lost, "the page is gone" is sometimes the right
answer, so a checker that allows it too freely passes a system that loses everything.

## Decisions

**Where to check.** Recording a history and searching it for a legal order costs time that grows with the overlap. A swap
space promises more: a read is current at the instant that it returns. So a wrapper around the swap space judges each answer
at once, against the few changes that could still be a page's last. The disk guests and the real pager both go through it.

**When a page may be lost.** Three options, on paper:

| Option | Trouble |
|---|---|
| Any page, after any disk fault | Passes a recovery that adopts nothing |
| Decode the catalogs on the wire, and expect what they list | Repeats the system's reasoning, and misses a catalog that is never sent |
| **Look at rest:** a page seen in the pool twice, 0.2 s apart, and not asked for since, must outlast the host's disk | Says nothing of pages demoted during the same storm; the next storm covers them |

**When faults strike.** The windows that matter last microseconds, so most faults wait for the victim's next few writes or
messages. Each seed also leaves out a random share of the kinds of fault, so that a wiped disk does not always hide the rest.

**One process a seed.** A broken invariant or a crash then names its seed, and no state leaks from one to the next.

**Tiny tiers.** With 1 MiB of NVM a few hundred pages reach the pool. A seed cost 0.26 to 0.35 core-seconds on a busy machine;
the aim was 0.2. The profile is flat, a fifth of it the allocator. Preloading tcmalloc took 64 seeds from 22.5 to 16.4
core-seconds, and changed no run.

## A wrong guess

We expected tiny tiers to behave as small copies of large ones. They do not: three whole pages fill only 76% of a 16 KiB
extent. A quarter of the first 600 seeds refused a write. Part of that was the checker, which now counts tiny tiers without their
fixed overheads, and part was real ([036](036-what-the-simulator-found.md)).

## Does it catch bugs?

Nineteen are planted, in `tests/planted/bugs.toml`. When first run, each was caught within the first 60 seeds. The slowest were a
recovery that hears too few nodes (seed 56) and a catalog kept on one node (seed 38).
