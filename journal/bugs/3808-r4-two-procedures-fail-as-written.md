# R4: Two procedures of the manual fail as written

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

A folder from `etcdctl snapshot restore` is refused as another cluster's on every member but `etcd/0`. `founders_of()` knows only clusters that members 0 to N have founded.

To move a pool node, the operator stops it and revokes its key. `keys revoke` then exits with 1, since that node has not confirmed, and advises `keys publish`, which fails too. The key is revoked nonetheless. `KeyRing::enforce()` passes over the silent owner of the key only if it is a host.

## A fix to try

Count each single member among the possible founders. Pass over the owner of the key, whatever its kind.

## Test

`restore_elsewhere_test` passes on `etcd/0`, and `pool_node_move_test` with a host.
