# N623: Slower syncs still stop a start

## How it showed

In a variant of [C8](568-c8-a-slow-pool-stops-a-start.md). Two of three pool nodes take 4 s for each sync, and all machines reboot. After ten minutes the nodes had not confirmed their disks, and the host did not serve.
With 4.5 s, a host that reboots alone never gets its first catalog onto two nodes. Nothing is lost, and the host serves once the disks are quick again.

## Cause

By reading: a call may wait for two commits of two syncs each, but a call between nodes and the write of a catalog get a fixed 10 s.

## Fix

Open. Those calls should last while the node answers and does not report a hung disk. That changes how soon repairs and writes turn to another node, so it needs the tests of slow and hung disks beside it.

## Test

`HostStart.SlowerSyncsOnlyDelayAStartAfterThePoolHasRebootedToo` is expected to fail.

## Cost

None yet.

## What failed

No fix was tried.

## Attack

Not attacked yet.
