# K52: `status` shows a missing lease only while a client waits

Found by the campaign, in seeds 610020 and 610026.

## How it showed

A host with a swap disk has reached neither etcd nor the pool for a minute. Its status does not say that it lacks the lease.

## Cause

`Shard::status` asked whether the lease is awaited, and not whether it is held.

## Fix

A host with swap disks also reports a lease that it does not hold, once it has asked etcd in vain. So a plain restart shows nothing. `trust-disk` applies whenever it is offered.

## Test

`FalseReport.AHostWithoutALeaseSaysSoThoughNoClientWaits` fails without the fix. `lease_test` has the case in which a client waits.

## Cost

None.
