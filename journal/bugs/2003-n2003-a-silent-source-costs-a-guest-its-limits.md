# N2003: A migration drops the guest's limits if etcd or the source's daemon is slow

Found by a developer (a model), while fixing [Z23](1223-z23-migration-under-new-name-drops-domains-limits.md). The manual of 0.2.0 described it.

## How it showed

With etcd or the source's daemon paused for over 5 s, a target got an entitlement of 40 MiB instead of 56, and no weight or swap rate. Only the log said so.

## Cause

The target took no answer for no source. It also knew other hosts' addresses only from etcd.

## Fix

- Each host keeps its last list of the hosts. While etcd does not answer, it asks those for the guest's UUID.
- If etcd comes back in time to add the guest's VM, the search is finished first.
- While a host that has a VM of the guest's name is silent, the start waits. After a minute it fails, and names that host. So does a `tierswap run --from` that finds no source without etcd.

A guest that has run on this host is never refused for that, since the silent host may only have been the target of a failed migration. It gets the limits that it last had here: at once if it has just ended or has not been handed over, and otherwise after that minute.

## Test

The three tests of `silent_source_test` fail on 0.2.0.

## Cost

A saved domain cannot be restored on another host while a dead host still has its VM. Bring that host back, or retire it. Each host lists the hosts every 10 minutes, and at each `vm add`.

## What is open

With etcd and the source's daemon both down, a domain that has its own VM on the target still goes by its XML. Nothing there tells its migration from a restore, which must work without etcd. `ForfeitedLimits.test_a_migration_without_etcd_and_the_sources_daemon` is expected to fail.
