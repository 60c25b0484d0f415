# N769: A new host serves before the pool knows its secret

Found by the simulator's random seeds.

## How it showed

In seed 38402640 with `--mixed`. A new host lost its disk 0.25 s after it first served, etcd was restored, and the host was started with the wrong secret. It served with it.
It had no VM yet, so no page was harmed. But etcd then had the wrong secret's check value, and would have refused the right one.

## Cause

If the disk is empty and etcd has forgotten the check value, only a manifest in the pool tells the right secret. A first start served without waiting for one.

## Fix

A start that has heard etcd and a majority of the pool, and found no manifest there, stores one on a majority before it serves, as a reboot does.

A restart that reaches too few nodes does not wait for that, and neither does a recovery. They lack a manifest only if the first start was cut short, or the pool has lost it, and they send one as soon as they serve.

## Test

`HostStart.ThePoolExposesAWrongSecretFromAHostsFirstStartOn` fails without the fix.

## Cost

A host's first start waits for one more commit in the pool.

## What failed

Nothing.

## Attack

On real processes, a new host served after six kills during its first start, also with one of three pool nodes paused. Hosts with no pool and with two nodes started, and two without a change to a page restarted while the whole pool was down. The wrong secret was only read. Nothing was found.
