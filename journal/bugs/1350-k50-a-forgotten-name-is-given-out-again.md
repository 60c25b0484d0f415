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

`ForgottenName` in `lab/sim/run/forgotten_name_test.cc`. Its first case was the expected failure. `NorIfOnlyItsSilentHostKnowsIt` is expected to fail.

## Cost

One more read of etcd for each admission. After a restore, and until every host has been heard or retired, each also lists the disks and asks each pool node. Meanwhile a silent host holds up every named VM if two pool nodes are silent too, or of release 0.2.0.

## Left to try

Nothing that closes it. Take a host that was added after the backup, and that has no pool or has never reached it. After the restore, every machine in reach holds the same bytes whether or not that host exists. So only refusing every new name until an operator's order would be safe, after each restore. Waiting for the hosts that etcd still lists would narrow it, and failed as above.

None of the fault model's exceptions covers this, since the silent host has the evidence. No page is lost or wrong: the two VMs have different ids, keys and sockets.

## Why it is listed as a false report

What is false is the answer that the name was free. Pages are stored, encrypted and served by a VM's id, and each guest stays attached to its own host's socket, so neither guest can read or lose a page by it.

A later command that gives only the name reaches the newer VM. For `vm rm` that matters: it is refused while that VM is in use, unless it has `--force`, but it removes an unused one. With `--id` it removes only the VM that is meant.

Failing a named `vm add` until two pool nodes have the manifest would close this for hosts with a pool. But such a host could then admit no named VM while the pool is away, which is one ordinary fault, and a host without a pool would gain nothing.
