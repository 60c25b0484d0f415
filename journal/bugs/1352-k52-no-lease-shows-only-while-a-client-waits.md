# K52: `status` shows a missing lease only while a client waits

Found by the campaign, in seeds 610020 and 610026.

## How it showed

A host with a swap disk has reached neither etcd nor the pool for a minute. Its status does not say that it lacks the lease.

## Cause

`Shard::status` asks whether the lease is awaited, and not whether it is held.

## Fix

Open. None was tried. Report a lease that is not held, on a host that has swap disks.

## Test

`FalseReport.AHostWithoutALeaseSaysSoThoughNoClientWaits` is expected to fail. It failed with all of 30 seeds. `lease_test` has the case in which a client waits.
