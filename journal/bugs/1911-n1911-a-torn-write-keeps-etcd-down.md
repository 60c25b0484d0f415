# N1911: A power cut that tears etcd's last write keeps it down

Found by an independent tester (a model) of disks and recovery.

## How it showed

The power failed while three members wrote an entry that nobody had acknowledged. Two drives stored its later sectors, and not its first. etcd stayed down with "most members have old or empty disks", in three runs of three. Release 0.2.0 came back.

## Cause

Since [X28](1028-x28-a-damaged-log-passes-for-whole.md), a log with a hole counted as a disk that has lost data. A majority of those waits for `--alone`.

## Fix

A hole counts as lost data only if something shows that it was synced: the database or its seal is ahead of it, or the rollback marker has survived, so that there was no power cut. Otherwise the members go on by themselves, from the newest log:

| The holes | The era |
|---|---|
| Some log shows an entry, in or behind a hole, beyond the newest usable log | A restore |
| Most members have lost data, or have a hole with no entry behind it, which may hide any number of entries | A restore |
| Anything else | A cold start |

## Test

`torn_write_test` has each row, and a hole without a reboot. Its four tests with a reboot fail without the fix.

The tester's script passed in six runs of seven, with all members back in 16 to 32 s, and once with `--one`. In the other run, at a load of about 200 on 32 cores, a quorum began its era, but ETCD_DOWN had not cleared after the script's 60 s. That run's logs were not kept, so its cause is unknown.

## Cost

A write that is torn out of order, and that no member has whole, still counts as a restore. So does any such tear on a sole member. Hosts that have rebooted then wait for an order. This is the tester's case, with `--one` too.
The disks would hold the same bytes if the entry had been acknowledged just before the cut, and the drives had then lost those sectors. A cold start could then serve a stale page.

## What failed

On paper:

- A commit index behind the hole as proof of a sync. A follower may get an entry and its commit in one write. Nor does the lack of one prove anything, since etcd acknowledges before it syncs the commit.
- The other members' torn ends as proof that no majority had the entry. Lost sectors at a log's end look the same.
