# K101: A recovery waits after more removals than a host remembers

Found by reading the fix for [N744](744-n744-a-recovery-meets-pages-of-an-unknown-vm.md), and since shown in the simulator.

## How it showed

A host removes a VM and 64 others while the pool takes its manifests but no catalog. etcd loses the tombstones, and the host its disk. The recovery meets the first VM's pages, and waits for an operator.

## Cause

A manifest names only the last 64 removals, and nothing showed whether it was made before the catalog or after.

## Fix

A manifest's number now contains that of the last catalog. One that is later than the catalog lists each of its VMs that still exists. So if its list of removals is full, a recovery passes over the pages of any others.

The run that made such a manifest would have deleted those pages with its next catalog.

## Test

`ForgottenRemoval.NorAfterMoreThanAHostRemembers` fails without the fix.

## Cost

None. Manifests' numbers only had to rise, so no format changes.

## Can that delete a living VM's pages?

That was suspected, and no way was found. A manifest is made from the index in one turn of the loop, and its number names the last catalog that was made before it. Any VM with pages in that catalog, or an earlier one, was in the index by then, unless it had been removed. A manifest of a later run comes from a disk that passed for current, and a recovery already believes such a manifest against etcd.

`RemovalThatThePoolForgets.AFullListDoesNotMakeALaterVmPassForRemoved` plays the nearest case: the list is full, but the manifest is older than the VM. The recovery waits, and a later backup of etcd brings every pool page back.
