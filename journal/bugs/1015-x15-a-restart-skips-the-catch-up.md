# X15: A restart during a catch-up deletes pool pages

Found by an independent tester (a model) of the ledger.

## How it showed

A host rebooted onto a copy of its disk that had every write, but lacked a later compaction. Its daemon was restarted during the 33 s wait for the lease. In two runs, 280 and 333 of 512 acknowledged pages then read as errors, and the host deleted their segments from a healthy pool.

## Cause

A start's first commit raises the disk's counter above every head, and comes before the search for moved pages. The disk noted `is_overtaken` for that case, but the verdict went by the counter alone. So the second start took the disk for current.

The simulator had a test of interrupted starts. Its reboots kept the boot id, so there was no wait, and it ended the start at ten fixed times, which missed the short gap. The model judged a disk and took the catalog in one step.

## Fix

A disk with that note counts as behind. A commit of its own clears the note when the catch-up has ended.
While the note is there, `trust-disk` no longer stands in for etcd, since a start without etcd would skip the catch-up in the same way.

`ledger.pml` can now end a start after its first commit. It serves a stale page without `DISK_NOTES_THE_CATCH_UP`.

## Test

`InterruptedStart` in `lab/sim/run/interrupted_start_test.cc` ends a start after each commit and each write to etcd in turn, by a kill and by a reboot with a new boot id. `StillFindsThePagesThatWereMoved` lost pages at the second step without the fix.

## Cost

One more commit in a catch-up. A host whose catch-up was interrupted needs etcd to start. If the first start needed an order, so does the second.
