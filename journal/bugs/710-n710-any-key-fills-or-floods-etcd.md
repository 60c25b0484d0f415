# N710: Any node's key fills or floods etcd

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. With a host's key, 10 kB records were taken as fast as they were sent, without end, and so were connections. A full etcd refuses every node's writes.

## Cause

The members' proxy checked whose record a change was for, and nothing else.

## Fix

Each member gives each host and pool node a share: 256 connections, and 1,000 requests, 400 kB of requests or 16 MB of answers a second, after a burst of ten seconds. A request beyond that waits. This also bounds the history that etcd keeps.
A host's records may take 8 MiB, beyond which only changes that add nothing are taken. A pool node has only two records.

The rest of what each key may write was read through:

| Record | Writer | What a lie can do to another node |
|---|---|---|
| `hosts/N`, and the address in `pool/N` | That node | Nothing, since callers check the certificate. Every node journals a pool node's address, so one of over 260 bytes is now ignored |
| The state and the witnesses in `pool/N`; `retired/` | That node; any node | Nothing without the operator's order ([N712](712-n712-any-two-keys-retire-a-node.md)) |
| `vms/NAME` | The host that has the name | It takes a free name |
| `disks/host/N` | That host | Its reservation can make `pool drain` ask for `--force` |
| `disks/pool/N` | That pool node | It can claim hand-overs that it did not make, like any pool node that lies ([S2](552-s2-one-pool-key-harms-any-host.md)) |
| `owned/`, `removed/`, `refusals/`, `secrets/`, `checks/` | That host | Nothing; only that host reads them, and its removal. Erasing its check makes `host rm` fail, until the key is revoked |
| `keys/` | The operator, a member | Nothing; a node takes only what the authority has signed |

An external etcd has none of these limits, as the deployment guide says.

## Test

Both cases of `stolen_key_test.Flood` fail without the fix.

## Cost

A host that has lost the pool records at most about 120 batches of writes a second in etcd, after the burst. A host can have about 10,000 VMs.

## What failed

Nothing.

## Attack

Run: large reads at once and abandoned requests both passed the limits ([N831](831-n831-requests-pile-up-in-etcd.md), fixed).
With the pool away, one client's writes were never refused. On a crowded machine they ran at about half of their earlier rate, with and without that fix. The records of a VM with the longest name count for 904 bytes, so 9,200 such VMs fit.

Only read: a host with 8,000 VMs stays within its burst when it checks its records, and needs about 50 s to write them all into an emptied etcd.
Not shown: a member counts by listing all VMs of the cluster, which must take under 3 s. If it never can, that member refuses a host's new records after 1 MiB, until it restarts.
