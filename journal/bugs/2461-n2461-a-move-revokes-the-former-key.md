# N2461: A moved host's former machine keeps a working key

This was most of the rest of [K8](1308-k8-an-old-etcd-renews-a-replaced-hosts-lease.md).

## How it showed

A host without a pool is moved by the runbook, and etcd then starts on disks from just before that. The former machine starts, and serves old pages.

## Cause

The runbook copied the key, so only etcd's data told the two machines apart. A member keeps its revocation list beside its config, where neither a restore nor an old data folder reaches it.

## Fix

The runbook's move runs `keys revoke host/N`, which also certifies the new address. That command used to fail because the stopped host itself did not confirm, and now passes over it. It says to copy the list to that host along with the key.

The root names the serial number of the key that the host's machine has, and follows it if that key is replaced while the daemon runs. `--take-over` of a host without a pool stops if it has that same key. Only a revocation makes another one.

| Option | Why not |
|---|---|
| Demand a new key of every host | A pool fences the former machine anyway. The move would then fail for want of the authority's key, with nothing gained |
| Demand it with an external etcd | That etcd never sees the list, so the step would only look safe |
| Record the key only at a start | A key that replaced a stolen one would pass for new, although the former machine has it |

## Test

`move_test.HostWithoutAPool` follows the runbook on processes, and then puts etcd back. `MoveWithoutAPool` has the cases in the simulator, which knows keys but no revocation.

## Cost

A new field in the root, which earlier releases pass over. On a host without a pool, a new host name or runtime folder counts as a move, and so needs a new key too.

The start sees that its key is new, but not that every member has the list. The command names each node that has not confirmed, and the runbook says to wait for the members.
