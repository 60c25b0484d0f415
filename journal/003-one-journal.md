# State is a journal of changes, kept apart from the data

## The problem

Hosts and pool nodes both keep bulk data, and a much smaller index of it. A restart with 8 GiB swapped out
has one second, so it cannot read the data. A free must be durable and must not need space.

## Options (on paper)

| Option | Restart reads | Trouble |
|---|---|---|
| A summary in each data extent | Every summary | A free is a tombstone that must outlive every older record of its page; pool pages have no extent to be summarised in |
| A checkpoint, and a scan of the data written since | The table, and much data | Checkpoints every few seconds, or a slow restart |
| RocksDB for the index | Little | Its own threads, files and clock, so it cannot run in the simulator or keep inside a tier's size; a second sync for each commit |
| **A journal that logs the whole state again, piece by piece** | 1 to 2.5 times the table | Two writes in a commit, under one sync |

The last serves both kinds of node with one mechanism. A change reaches memory only after it is durable, through
the same function as on replay, so recovery is no separate code and a read never sees what a crash could undo.

## What follows from it

- One commit is in flight at a time, so only the last can be torn. It carries checksums of its data. Bad data there would
  pass for a tear, so an empty commit follows soon ([036](036-what-the-simulator-found.md)).
- An extent is reused one commit after it was released. Otherwise a torn commit could overwrite the data of the
  acknowledged one before it, which would then look torn too.
- The log has room for one dump of the state, so a restart resumes a dump and does not begin another. With the
  changes made during it, the room kept is some 3.6 times the table, more than the 2.5 that we reckoned with above.
- The journal is the one place where a bad sector would cost every local page. Mirroring it would double
  5% of the tier, so each frame had a parity sector instead. That proved too little, and it is now mirrored ([140](140-a-journal-that-survives-a-bad-block.md)).
