# N616: A full pool node stays silent after a reboot

## How it showed

In a script, while attacking [W5](505-w5-a-pool-disk-that-is-a-moment-old.md). A full node of 16 MiB reboots, and has no room for another pair's catalog of 300 KiB. One of 100 KiB is enough if compactions have used its reserve. It stays silent for a recovery,
and `status` says only that it waits for catalogs. With two such nodes, a host that loses its disk would wait until they have room. No page is lost. Real catalogs are far smaller beside a node, so this needs a very large or uneven pool.

## Cause

A rebooted node takes every catalog that is higher than its own, also one that it never held, under the limits of any other put.

## Fix

Open. A peer could say whether the rebooted node was ever one of the pair. Or a node could keep room for the pool's catalogs.

## Test

`RebootedPoolNode.CountsForARecoveryAgainThoughItHasNoRoomForAnotherPairsCatalog` is expected to fail.

## Cost

None yet.

## What failed

Nothing was tried.

## Attack

Not attacked yet.
