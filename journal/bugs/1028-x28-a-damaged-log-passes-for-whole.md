# X28: A damaged etcd log is cut, and passes for whole

Found by an independent tester (a model) of etcd's members.

## How it showed

After a general power cut one member was empty, and the other that had the last writes had one bad bit in its log. Only a cold start was noted, and 8 pages of 8 were stale.

## Cause

Any bad record was taken for the log's torn end. A member that kept its own log after a power cut then rewrote it without the rest.

## Fix

Only a record with unwritten sectors, and nothing behind it, is a torn end. Zeroed sectors with more behind them are a *hole*: the disk is usable, but counts as having lost data. Anything else is damage, as is a log that ends before the entry that its database has applied.
The reader goes on behind a fault, so a damaged member can still say how far it had come. etcd's checksum does not cover a record's type, so that is checked against the record's place and contents.

## Test

`lost_writes_test.TwoHadTheWrite.test_a_damaged_log_counts_as_a_lost_disk` and `test_so_is_an_entry_that_only_a_damaged_log_has` fail on 0.2.0. `EtcdDisk.NoBadBitInTheLogEndsItUnnoticed` flips a bit of each byte. The tester's script passes.

## Cost

With one damaged and one empty disk of three, etcd waits for `--alone`. The records behind the damage are evidence only, and are not recovered. A power cut that writes sectors out of order leaves a hole, and can count as a restore.

## What failed

Nothing.
