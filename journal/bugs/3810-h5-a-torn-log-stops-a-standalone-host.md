# H5: One power cut can make a standalone host wait for an order

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

The power fails during a sync of etcd's log, and only the write's first sector is lost. Nothing acknowledged is missing, but the host serves nobody until `trust-disk`.

`start_unaided()` in `etcd/member.cc` takes any hole in the log for a restore. A drive that loses a synced sector leaves the same hole, and a sole member has no other log to compare.

## A fix to try

Tell the two apart by evidence from outside the log. To trust every hole at the log's end would risk stale pages.

## Test

`torn_etcd_log_test` edits the files into that state, and cuts no power. It passes if all sectors are kept.
