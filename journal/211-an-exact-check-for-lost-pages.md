# An exact check for lost pages

**Problem.** The simulator passed about 19,700 seeds with the fault of [210](210-good-records-beside-a-bad-one.md) in the product. Three of its allowances were far too wide:

| Fault | It excused |
|---|---|
| Any harm to two pool disks, even one flipped bit on each | The loss of every page. That happened in 35% of seeds |
| A bad sector on a host | The loss of any 12 pages, also pool pages |
| Any read or prefetch of a pool page | Its loss with the host's disk, because a read may start a promotion |

## Knowing where the copies are

| Option | Verdict |
|---|---|
| Follow puts and copies on the wire | A node drops a third copy without any message. On paper |
| Ask the daemons | They are often down just then, and it trusts what is being checked. On paper |
| Search the disks' raw bytes | Right for a host. On a pool disk, the bytes of a dropped segment would pass for a surviving copy |
| **Replay an image of the disk, and search the segments that it lists** | Chosen for the pool. It needs the record's format, and a way to read a whole segment, but not where anything lies |

A record counts if it authenticates under its VM's key. The search runs before and after each fault, in a separate world, so it changes no seed's course. It adds about 10% to a seed's processor time (21.5 s to 23.5 s for 60 seeds).

Our first rule was simply that a page may be lost once no intact copy is left. That would have excused the very fault that we were looking for: repair had left one copy, and the next fault destroyed it.
So the record must also have been harmed on two disks since it last had two copies. And whenever the nodes say that everything has two copies, the checker counts them.

For reads, the host now tells the simulator when it begins a promotion or drops a swap-cache copy. That ends the page's duty to survive only if the page was read.
In 143 of 400 seeds a page that was read now has to outlast its host's disk.

## What it found

With the zeros put back (`bad-block-is-copied-as-zeros` in `tests/planted/bugs.toml`), the first seed to complain was 2020, because two random faults seldom hit both copies of one segment.
A new fault now spoils a sector of a segment and empties the disk with its other copy. It comes last in a run, so that it changes nothing before it. With it, seed 60 complains.
Without the planted bug, the exact check found no other fault in 3,000 seeds.
It was wrong once itself: it called a page lost in the wrong tier when an unanswered write had been torn over a page that was lost already.

## What it still cannot see

- A page that reached the pool during the present round of faults may be lost with its host's disk. It is at risk only until the next catalog, but the checker does not follow catalogs. It does since [533](bugs/533-l13-pages-shown-in-the-pool-are-lost.md).
- A promotion that is given up ends the page's duty until the guests next rest.
- An operator's `discard` excuses all of that host's pool pages, although it may cost only those of a damaged segment.
- Harm to a superseded record excuses the page if the current record has the same contents and is in the same tier.
- A record that lay under a bad sector may have one copy, even after its node has noticed. Unit tests of `Scrub` cover that case.
