# Room for the journal

## The problem

The log can drop old commits only after it has dumped the whole state. A log with no room for a dump is therefore stuck, at every later start too. Room was kept back in
proportion to the state *as it was*, which assumed four things that are not so:

1. The state grows only when data extents are taken. Trims after the loss of a disk, new VMs and pool segments grow it too.
2. A commit is small. Nothing bounded one.
3. During a dump the old log has its planned length. After a large VM is removed it is longer, and the reserve then fell to two extents while the dump was still to be written.
4. A segment holds many pages. With one live page each, segments triple the index.

The outside check found the first. We found the others by working out the worst case.

## Growth

| Option (on paper) | Trouble |
|---|---|
| Keep back every VM's worst case from its admission | Empty quotas would take up to 5/8 of the tier |
| Make a trim wait for room, as a write does | A free would need space, and fail on a full disk without the pool |
| **Pay in advance only for what cannot be refused** | None that we found |

The bitmaps of freed pages count as part of the state from the recovery on, when the disk is empty. They are 0.02% of a VM's size. A new page still needs a data extent, and a new VM
waits until the reserve is whole.

Charging each page for a segment of its own would have cut the quotas that a host admits from 25 times its NVM to 9, for a case that the compactor undoes. Instead a shard has a limit on segments. The compactor merges
small ones from half of the limit, and demotions wait at the limit. In simulation a host of 4 MiB, whose extents hold three pages, filled a quota of over 80 MiB with no write refused.

## Large commits

Guests' changes now wait once the next commit holds 1/256 of the disk, or 8 MiB. That does not cover a pool node, where one change can be a whole catalog. We considered splitting
a large batch inside the journal, but callers rely on changes that were appended together being committed together. So the journal checks real free room before each commit. If a dump would not fit
afterwards, it dumps first, in commits of its own. The first commit of an incarnation is exempt: commits before it could let an old disk's mark catch up.

## Two copies of the log

Storing every frame twice doubled the journal's room, to 7.5 bytes for each byte of state. That would have halved the quotas that a small host admits. Two dumps are needed; the rest only makes dumps rarer. So a host
limits the rest to 1/16 of its disk, and dumps more often when its index is large. Kestrel's hosts are below that limit: their journal takes 4.2% of the NVM when every quota is full (on paper).

Our wrong guess was to set that limit inside the journal, for every owner. A new test, which changes the whole state in each commit on a full disk, halted in its fifth round: such a commit needs room for three
times the state, whatever is dumped first. The limit is now an option, and only the host sets it, because only its commits are bounded.

## The pool node

It already refused a catalog's growth without room, but at 4 bytes of log for each byte, which the second copy had made too few. It now asks the journal for the figure. A test fills a node with one catalog and with tiny segments,
sends the catalog whole 18 more times, and restarts the node in between.
