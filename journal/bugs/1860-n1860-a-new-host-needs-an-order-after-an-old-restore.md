# N1860: A new host needs an order long after a restore

Found by the simulator, in 2 of the first 1,000 seeds in which its operator no longer took a host's word for a restore.

## How it showed

etcd was restored, and the cluster healed. Over a minute later a new host joined, and crashed during its first start. Its next start waited for `trust-disk`, since "etcd was restored". No page was at risk.

## Cause

A new host notes a roll call with its first epoch only in a cluster that was never restored. Otherwise it does so once it serves. A blank disk needs no order meanwhile, but the first commit ends that exemption.

## Fix

Open. Left to try: a disk without VMs or changes, which was first used after the restore, needs an order no more than a blank one does.

## Test

`NewHostAfterARestore.NeedsNoOrderIfItsFirstStartIsCutShort`, which is expected to fail. The simulated operator gives that order to a host that has joined since the set-up.
