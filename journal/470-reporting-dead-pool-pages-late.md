# 470 Reporting dead pool pages late

## The problem

Each overwrite of a pool page waited for a catalog and its third record: 12 messages and 26 syncs, 55 times a second for each host. While the pool was away, such a page could not leave its guest.
A memory guest now refuses any version but its own ([411](411-a-guest-notes-its-pages-versions.md)), so that wait protects nothing.

## Options

Only the last was built.

| Option | Verdict |
|---|---|
| Send the catalog at once, and do not wait | The pool's load stays |
| Report dead slots only when their room is needed | A new guest or a lower quota would then need the pool however long ago the pages died |
| **They ride with the next catalog, or follow 5 s after the last** | Chosen. A refill, a compaction and an emptied segment already ask for their own |

The pager turns this on once the guest has every version, which a guest of 0.1.0 has after one pass. It ends when the guest detaches.

| What still holds | Why |
|---|---|
| Every catalog omits all slots that have died | A recovery keeps the first version that it meets. The model shows the loss without this rule |
| A new guest waits until no catalog lists its predecessor's pages | A recovery learns the guest from any one record |
| A quota is not lowered below what a catalog lists | A recovery would raise it again. We had not foreseen this one |

One figure serves the last two: the most pages of the VM in any catalog that a recovery could find. It is not journaled, so a restarted host assumes the worst until its first catalog.
We first meant to bind the lower quota during that wait. A checkpoint could then have stored a quota that was later refused.

With the wait gone, a page keeps its pool copy after a write fault again ([443](443-keeping-a-pool-copy-after-a-write-fault.md)).

## Figures and checks

In simulation, 20 frees of pool pages over 4 s cost at most two catalogs. The gain on real pool nodes was not measured by itself. A refill still takes two catalogs, where one would do if it used only gaps that are reported already.

Five planted bugs are each caught by a script. Random seeds are a weak check here: in none of 1,000 mixed ones was a dead copy read after a recovery, probably because catalogs follow each other so closely there.
Two of those seeds failed, with no wrong page: one by a slow swap disk in a full pool, and one by a host that wanted `--take-over` after many restores of etcd. Neither was traced.

## A stale page, from the earlier release

An independent check found what we had not thought of: the guest does not check versions, its daemon does. An operator who undoes an upgrade must empty the host's disk, and 0.1.0 then recovers from a catalog that lists dead pages. A running guest read 293 stale ones.
So the signature in a guest's claim is now stored inverted. This release takes both forms; 0.1.0 takes such a guest for a stranger, and stops it when it needs a swapped page. The test is `UndoneUpgrade`.
