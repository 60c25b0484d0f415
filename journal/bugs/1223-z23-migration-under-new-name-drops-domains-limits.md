# Z23: A migration under a new name drops a domain's limits

Found by an independent tester (a model).

## How it showed

A target with the source's UUID and another name got an entitlement of 40 MiB instead of 56, a weight of 1 instead of 4, and no swap rate.

## Cause

`SourceSearch` seeks the source only by the new name.

## Fix

If no VM of its name has the guest, the target asks every host for the paged guest of that UUID, with the same proof as before. At first it did not if the guest had last run on this host, which left [N2011](2011-n2011-a-former-host-gives-a-domain-stale-limits.md).

## Test

`LimitsThatFollow.test_through_a_migration_under_a_new_name` was the expected failure.

## Cost

Such an arrival calls every host, and takes 5 s longer while one is down. That includes a restore after a reboot, and a migration that turns paging on. A source of 0.2.0 answers only by name.

## Options that were not taken

A key in etcd for each UUID would spare those calls, but changes the records' format and the proxy's rules.
