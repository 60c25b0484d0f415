# K15: A marker of 0.1.0 confirms an old disk of the same length

Found by a reviewer (a model), from reading.

## How it showed

It was not made to happen with etcd itself. At the start that upgrades a member, an old log that ends at the same byte would pass for current.

## Cause

Such a marker has no checksum of the log. [Entry 424](../424-an-etcd-marker-names-its-log.md) let it confirm a disk, to spare the upgrade a copy.

## Fix

A marker without a checksum is not final. It can show that a disk is old, but confirms none.

## Test

`Wal.AMarkerOfTheFirstReleaseConfirmsNoLog` asserted the opposite before. `member_upgrade_test` shows that neither an upgrade nor the way back is a restore, with one member and with three. It was run from 0.1.0 and from 0.2.0.

## Cost

A member that comes from 0.1.0 starts as after a reboot: it catches up, and a sole member notes a cold start.

## What failed

Nothing.
