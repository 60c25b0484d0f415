# N1860: A new host needs an order long after a restore

Found by the simulator, in 2 of the first 1,000 seeds in which its operator no longer took a host's word for a restore.

## How it showed

etcd was restored, and the cluster healed. Over a minute later a new host joined, and crashed during its first start. Its next start waited for `trust-disk`, since "etcd was restored". No page was at risk.

## Cause

A new host noted a roll call with its first epoch only in a cluster that was never restored. Otherwise it did so once it served. A blank disk needs no order meanwhile, but the first commit ends that exemption.

## Fix

A new host always notes it with its first epoch. After a restore it takes that epoch only once every pool node has said that it knows nothing of the host, and it has no VMs to record again.

## Test

`NewHostAfterARestore.NeedsNoOrderIfItsFirstStartIsCutShort` fails without the fix. The simulated operator no longer gives that order.

## Cost

None.
