# Bad data in the last commit

## The problem

A commit writes its data and its frames under one sync. After a power loss, the last commit's frames may be whole while its data has the wrong checksum.
If the commit was torn, it was never acknowledged, and must be dropped, so that the earlier contents of its pages come back. If it was acknowledged
and a block went bad afterwards, it must be kept, so that those pages are errors and not stale.

On a new disk, a block that was never written and a block that was written and then zeroed are the same bytes. No rule that looks only at the disk can get both right.

## Options

| Option | Cost | |
|---|---|---|
| Sync the data, then the frames | 257 µs for a commit of one page, against 155 µs (measured with plain `fdatasync`, medians of 1,000) | Exact |
| A parity block over each commit's data | Up to 4 KiB a commit: 2.4 bytes a byte for a lone writer, against 1.4 (on paper) | Exact for one block |
| Always keep the commit | None | Every ordinary power loss would turn pages into errors although their acknowledged contents survive |
| Record a checksum of what the data overwrites | A read before every write (on paper) | Still wrong for zeros |
| Seal at once after every commit | Twice the syncs for a lone writer (on paper) | Shortens the window, and does not close it |
| **Use all the evidence that is free** | None | Leaves a window |

The exact options charge every swap-out for a case that needs a power loss within 0.1 s of a node's last commit, and a silent failure of a block of that
one commit before the node starts again. We did not take them.

The commit is now kept, and only the bad records are errors, if any of these holds:

- It is sealed, which takes 0.1 s.
- The rollback marker has its counter, which covers every restart without a reboot.
- etcd or, for a host, a pool node has its counter. They hear of a commit within a second.
- Any frame of the next commit reached the disk. Before, the next commit had to be whole.
- The bad data cannot be read. A power loss leaves sectors old or new, but readable, and devices report most failures as read errors. The node first
  checks that the device answers at all, and reads again, so that a passing outage does not make it keep a torn commit. This rule has one exception, below.

Otherwise it is dropped, and [the promises](688-recovery-in-release-0-1-0.md#not-promised) say so. If a counter outside the disk has gone beyond that commit, the disk is either proved old or refused:
see [141](141-telling-damage-from-the-end-of-the-log.md#damage-to-the-newest-frames).

## A commit that is torn over an unreadable sector

The last rule has a price. If a block is already unreadable, and the node crashes during the commit that would have overwritten it, the disk looks exactly as if the commit
had finished and the block had failed afterwards. At first every record in that block was then an error, and we took that to be unavoidable. Seed 32598 lost a page
that the cleaner was only moving, and seed 108075 one whose write was never acknowledged. Both followed a kill. Two of the three cases can be decided.

- **The process was killed.** The rollback marker has stopped at the commit before, so this one was never acknowledged, and it is dropped.
- **The commit only moved the page**, from local NVM or from the pool. The contents are the same whether or not it finished, and the former place is not reused until another commit has followed.
  So at each start the host reads the records that the last commit moved. If one is bad, the first new commit points its page back.
- **The power failed, and the commit wrote new contents.** They may have been acknowledged, so the page is an error for as long as the sector cannot be read ([215](215-a-write-in-doubt.md)).

Moves are checked even if the commit is known to have been synced. A start can seal the last commit and crash before it makes one of its own, and the next start must decide the same way.
We considered, on paper, undoing every move of the last commit without reading anything. But the cleaner also rebuilds damaged records from DRAM, and then only the new record is good.
For that reason a page returns to a local record only if that record authenticates.

A commit's data has one checksum for each piece, so an unreadable sector also hid a tear in the readable sectors of its piece.
Since [215](215-a-write-in-doubt.md), each record of such a commit is judged by itself.
