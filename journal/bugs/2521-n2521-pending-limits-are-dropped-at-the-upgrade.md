# N2521: Limits that were pending are dropped at the upgrade

Found by reading the changes since 0.3.0, and then shown on real processes. No release had it.

## How it showed

A domain with a weight of 4 and a swap rate started under 0.3.0 while etcd was down. Its host was upgraded, and etcd came back. The domain ran on with a weight of 1 and no rate.

## Cause

Releases 0.2.0 and 0.3.0 gave a guest its minimum, maximum and weight only after it had attached. That, like setting a rate in 0.3.0, needed etcd, and until then its record said `is_pending`. A guest now gets its limits as it attaches, so nothing read that field any more. A domain that was starting during the reload had the same fate.

## Fix

The pass that completes the records of earlier releases applies pending limits once the guest has attached, and clears the mark. The first attempt set only the rate, since a change without a ticket and a quota never reaches the pager. Leaving them as terms for the memory socket would not do, since a guest that has attached before gets no terms, and a swap disk has none.

## Test

`OfTheLastRelease.test_it_gets_the_limits_for_which_its_daemon_was_awaiting_etcd` failed before the fix. It runs for 0.2.0 too.
