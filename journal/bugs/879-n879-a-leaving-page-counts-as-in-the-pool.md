# N879: A page that is leaving the pool still counts as in it

Found by following up two complaints of [the campaign](../680-checking-the-promises-from-outside.md) about P28.

## How it showed

In seeds 72015 and 73203, a host that lost its disk lost more pages than `status` had shown outside the pool. It was taking pages back at the time.
In the simulator, a count that is taken at the very moment of the loss is too high as well, which breaks P93. It is so by 17 pages, as in seed 73203.
Those seeds do not repeat their timing, so it is not known how much of their difference this explains. The campaign counts a moment before it stops the host, and a take-back in that moment also makes it complain, although the count was true.

## Cause

Before a pool page is taken back, promoted, overwritten or freed, a catalog leaves it out. It counted as in the pool until the change was committed. If the change was given up, it counted all along, although a recovery misses it until a later catalog or etcd has put it back.
That usually takes milliseconds, but lasts for as long as the host's disk hangs, or the host is cut off.

## Fix

Such a page counts as local in `status`, `vm ls`, the API and the metrics, from when a catalog without it is made until it is put back.

A daemon that restarts does not know which pages its last catalog left out. So before it sends a catalog, it notes in the rollback marker how many of each VM's pages that may lack. The next run counts so many as local, until it has stored a catalog of its own.
It also shows them as `unconfirmed_bytes`, and `vm ls` puts `+?` after the pool's figure. After a reboot a host serves only once it has stored a catalog. If `trust-disk` ends that wait, all of its pool pages are unconfirmed.
A page that a start returns from a bad local record to its former place in the pool is counted in the same way.

## Test

`UnevenHosts.APageThatIsBeingTakenBackDoesNotCountAsInThePool` and `PoolCount.ItLeavesOutAPageWhoseChangeWaitsOrWasGivenUp` fail without the fix.
`PoolCount.ItLeavesItOutAfterARestartWithoutThePoolToo` and `.ItCountsNoPageIfTheMarkerHasNoBounds` fail without the note in the marker. `.ARestartAtRestLeavesItAsItWas` shows that the note does not outlast the change.

## Cost

One entry in a set for each waiting change to pool pages. A status request looks at those changes.
Each catalog counts them once more, and writes 1 KiB of memory, but waits for no sync. The marker is larger, so a daemon that finds one of an earlier build starts as after a reboot.
Until the first catalog of a run, the count may be too low: by the changes that were under way at the last catalog of the run before, and by those of the VMs that share one of the marker's 251 numbers.

## What failed

At first a timer lowered the note after each change. Its wake-ups shifted a simulated test of fairness over its limit, so the end of the last change does that now.
Two other fixes for the restart were weighed on paper. A commit before each such catalog would add a sync to every overwrite of a pool page. Counting no page as in the pool until the first catalog would be far too low, and in every restart during an outage.
A marker that goes back with its machine takes the note with it. That is [N880](880-n880-an-old-disk-with-its-marker.md).

## Attack

On real processes, a VM's counts were polled 108 times under reads and writes, also with two of three pool nodes paused, and always added up. Its host then lost its disk at rest, and exactly the counted pages came back. Two runs of the campaign with lost and old disks had no complaint. A count in the middle of a take-back was only read.

The note in the marker was run on real processes. Under 16 writers the pool was paused, and the host was killed, restarted once or twice, and asked for its count. It then lost its disk.
Before the note, the count was too high in five of six rounds, by up to seven pages. With it, at least the counted pages came back in all six, and none was wrong. Several VMs, and a reboot, were not run.
