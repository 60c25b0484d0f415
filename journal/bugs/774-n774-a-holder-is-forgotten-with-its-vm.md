# N774: A host that starts without a VM forgets who holds it

Found by a reviewer who attacked another fix.

## How it showed

It was read in the attack on [W2](502-w2-a-second-qemu-shares-a-swap-disk.md). If the VM came back at a later start, with its disk or a later backup of etcd, a second QEMU could take the running guest's disk.

## Cause

A start removed the files of every VM that the host did not have, except a memory guest's lock. They include the list of clients, and the guard of a copy that is incomplete.

## Fix

Those files stay while a process that uses the VM lives. The first start after that removes them.

## Test

`neighbour_test.HolderTest.test_a_holder_is_remembered_while_its_host_runs_without_its_vm`. It fails without the fix. It renames the list, instead of taking the VM away.

## Cost

None.

## Attack

Its test was run again, and the rest was read. A list of clients that outlives a change of disks did cause [N820](820-n820-a-neighbours-claim-outlives-an-empty-disk.md).
