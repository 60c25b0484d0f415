# N972: Commands from an older copy of the folder overlook a later node

Found by an independent tester of the operator's tools.

## How it showed

Nodes were added from one copy of the cluster folder, and commands were run from another.

1. After `pool rm 4`, `keys revoke` said that every node refuses the old key, although pool/3 was paused and had not been asked (P101).
2. While etcd was down, `vm ls --json` succeeded without a later host's VMs, and `vm show` said that there was no such VM (P71).

## Cause

1. `pool rm` fills the gap in `admin.toml` with blank addresses. A blank took the place of etcd's address for that node, and the node was then dropped as retired.
2. The commands took the list of VMs for whole if every host that they knew of served.

## Fix

1. A blank counts for nothing. A node is left out only if etcd has no address for it either, or has its signed retirement.
2. The list is whole only if etcd has also said which hosts there are. A host's own key sees only that host, and is not affected.

## Test

`second_folder_test`: `test_a_removal_from_the_copy_hides_no_other_node_from_a_revocation` and `test_without_etcd_the_copy_denies_no_vm_of_a_later_host`. Both fail without the fix. The tester's script passes.

## Cost

While etcd is down, `vm ls` waits some seconds, prints its table and fails, and `vm ls --json` prints nothing, even from a current folder. `status --json` still has what is known, and `vm show` still shows a VM that it finds.

## What failed

Nothing was tried for a host that neither the folder nor etcd lists, as in the minute after a restore of etcd. `host ls` still lists only the folder's hosts while etcd is down.

## Attack

Run, on real processes: `vm ls --json` succeeds with any one of three members paused, or one dead. Without a quorum it fails after 5 s, `vm show` shows a VM that exists, and says of another that it cannot tell.
The change to `keys revoke` was only read. Nothing was found.
