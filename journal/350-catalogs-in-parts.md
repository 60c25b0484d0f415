# 350 Catalogs travel as differences, or in parts

## The problem

A catalog had to fit one message, so admission stopped a host at 320 GiB in the pool. Differences existed, but only for the pair of nodes that had the very last catalog.
After any timeout, and the shortest is 20 ms, the host sent all of it to a new pair: 4.5 MB for a Kestrel host. Every node's answer to a fence, every hand-over and every checkpoint held a whole catalog too, and so did one turn of the loop.

## The options

All were compared on paper, and only the last was built.

| Option | Trouble |
|---|---|
| Several catalogs for each host, each for some of its segments | A compaction moves a page from one to another, and a recovery could find it in neither. The proof of the newest catalog would be needed for each |
| A node applies each part to its catalog, and raises the number at the end | A mixture is never stale, but it loses a moved page in the same way |
| Parts gather in memory, and are journalled together | Nothing new on the disk, but one commit and one turn still hold the whole catalog. At the 2 µs a segment that we measured, that is a second for each TiB |
| **Parts gather in a journalled draft, which then replaces the catalog** | A draft needs room, and a checkpoint must include it |

No rule of [002](002-the-catalog.md) changes, since a node still shows a catalog whole or not at all. A recovery has one new step: it reads the other parts of the catalog that it has chosen, and starts again if the number has changed.

## The design

**The sender takes no snapshot.** It remembers which segments its latest catalogs changed. A part lists the next 2,048 segments by name, and those of the earlier parts that have changed since the last one.
So the receiver's whole position is a catalog's number and a segment's name, and a node that is read from keeps nothing for the reader. One function, `next_update`, serves hosts, hand-overs, catching up and recovery.

**The same history ends the resending.** A difference now names all that has changed since its base, so it fits any catalog from the base on, and it does not matter whether an update that timed out was stored.
A host remembers what each node last acknowledged, and prefers a pair that its history still reaches. A node gets every segment only if it has had no catalog since the host started, has lost its disk, or has missed 32,768 changes.
A hand-over stops after one part if the receiver has that catalog already.

Lists of segments come in pages too. The bound that is left is the 23 bits by which a page names its segment: a host may have 4 million, which is 8 TiB in segments of 2 MiB.

## What needed care

- **A full node.** A host that restarts must replace its catalog there, or it cannot serve. So a draft may exceed the free room up to the size of the catalog that it replaces, within what the log keeps spare.
- **Timeouts.** With the usual short one for each of hundreds of parts, some part would always be late. Only the first has it.
- **Two senders.** When a node is absent, all others hand their catalogs over at once. A draft gives way only to a later catalog, or after a second without a part.
- **A large free.** Segments that waited to be omitted used to count as changed in every catalog. More of them than a difference holds would have restarted the parts for ever, so they now count once.

## A wrong guess

At first each part waited for a commit, and a difference was limited to 16 parts, whatever their size. One seed in 5,000 then failed: with parts of one segment, a burst of reads made the host send
its whole catalog to the same nodes, which took 0.6 s, and the check counted a page as settled that was waiting to be promoted. Now only the last part waits for the disk, and a difference is limited only by the size of a message.

## How it is checked

[The model](../lab/spec/README.md) shows that a node's catalog is always the one that the host made under that number, and fails without any of six rules.
Three of four seeds of the simulator use parts of one, two or five segments. Three planted bugs are caught: a draft that shows early, a difference that leaves out what a node missed, and a checkpoint without the drafts.
