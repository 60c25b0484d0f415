# K50: After a restore of etcd, another host can take a living VM's name

Known since release 0.1.0.

## How it showed

etcd is restored to before a VM was added. Before its host has reached etcd again, another host adds a VM of the same name. Both run.

## Cause

Only etcd knows which names are taken, until each host has written its records again.

## Fix

After a restore, an admission looks for the hosts that have yet to write their VMs again. It asks the pool, which has their manifests, and so also finds a host that etcd has forgotten. It waits 5 s and then fails, if such a host's manifest has the name, or if two pool nodes are silent. Other names are admitted at once, and so are transient VMs, whose names have their host's number.

The first idea was to admit no name until every host has been heard. One dead host would then block all admissions, and a forgotten host would still be missed.

This is a fix in part. A name can still be given twice if its VM was added while its host reached no majority of its witnesses, and the host has reached neither them nor etcd since. The same holds if etcd loses a record without a restore being announced, and for the VMs of a host without a pool. Waiting for such a host was tried. After a restore it needs an order itself, and `DeniedPool.test_one_that_is_added_after_the_restore_needs_none` failed.

## Test

`ForgottenName` in `lab/sim/run/forgotten_name_test.cc`. Its first case was the expected failure.

## Cost

One more read of etcd for each admission. After a restore, and until every host has been heard or retired, each also lists the disks and asks each pool node. Meanwhile a silent host holds up every named VM if two pool nodes are silent too, or of release 0.2.0.

## The second fix

A host with a pool adds a named VM only if a pool node records it. It checks first that one answers, and takes the VM back if none has the manifest in the end. After a restore, a host that has not been heard holds up every new name, unless every pool node answers, has its manifest, and finds no such name there. So a host without a pool that etcd still lists is awaited.

Demanding two nodes would have kept the old bound of one silent node after a restore. But a pool of two could then add no VM while one node is down, which is an ordinary fault.

`UnrecordedName` and `ForgottenName.NorIfOnlyASilentPoolNodeKnowsIt` show it, and `DeniedPool.test_one_that_is_added_after_the_restore_needs_none` has the host without a pool.

**Cost.** A host that reaches no pool node adds no named VM. After a restore, one silent host holds up every new name while any pool node is silent too, or if it has no pool. Transient VMs are exempt.

## What is left

A host without a pool that was added after the backup leaves no trace, and nor does a record that etcd loses unannounced. Only refusing every new name until an order would be safe then. No page is lost or wrong: the two VMs have different ids, keys and sockets. But a command that gives only the name reaches the newer VM, so `vm rm` should have `--id`.

## The attack on the second fix

An independent tester (a model) started a guest in a VM that was about to be taken back, which stopped that guest. A VM is now opened only once its name is recorded (`UnrecordedName.TakesNoGuestBeforeThat`).
