# K50: After a restore of etcd, another host can take a living VM's name

Known since release 0.1.0.

## How it showed

etcd is restored to before a VM was added. Before its host has reached etcd again, another host adds a VM of the same name. Both run.

## Cause

Only etcd knows which names are taken, until each host has written its records again.

## Fix

Open. None was tried. Admit no new name after a restore until every host has done so. One dead host would then block all admissions, and a host that etcd has forgotten would still be missed.

## Test

`ForgottenName.IsNotGivenToAnotherHostWhileItsVmLives` is expected to fail. In the simulator it failed with all of 30 seeds, and passed without the restore.
