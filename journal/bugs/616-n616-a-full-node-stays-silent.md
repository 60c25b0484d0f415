# N616: A full pool node stays silent after a reboot

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [W5](505-w5-a-pool-disk-that-is-a-moment-old.md). A full node of 16 MiB reboots, and has no room for another pair's catalog of 300 KiB. One of 100 KiB is enough if compactions have used its reserve. It stays silent for a recovery,
and `status` says only that it waits for catalogs. With two such nodes, a host that loses its disk would wait until they have room. No page is lost. Real catalogs are far smaller beside a node, so this needs a very large or uneven pool.

## Cause

A rebooted node takes every catalog that is higher than its own, also one that it never held, under the limits of any other put.

## Fix

The node takes the catalogs that fit, and remembers the number of each that does not. Its gap stays open, and it goes on trying. But once every peer has listed its catalogs, it answers a recovery, with the number that it lacks of that host's.
The recovery counts it as silent only if it finds no catalog as high. A peer that is catching up is given that number too, and is done with this node once it has that catalog from another. `status` says that the node waits for room.

## Test

Both tests of `FullRebootedNode`, of which the first is the script that showed the bug, and `WitnessedProof.ANodeIsSilentUntilTheCatalogThatItLacksIsFound` fail without the fix.

## Cost

`FenceReply` has one more field. Until it has room the node still shows as catching up, finishes no drain, and does not bar the peers whose catalogs it lacks.
A node that has *lost* data, and is full on an old disk, still needs room for every catalog before it counts.

## What failed

On paper: skipping a catalog that the node never shared. Its partner could only know that with another commit for each catalog, since a relay may fail.

## Attack

Read only: a restart, which forgets the lacked numbers and lists them again before the node answers; and a peer that loses its disk after it has listed a catalog. The number is then forgotten, but that catalog's other node has it, or admits a joint loss with the peer. Nothing was found.
