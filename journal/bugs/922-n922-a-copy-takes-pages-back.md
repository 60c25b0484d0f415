# N922: A run on a good copy takes pages back, and so makes the original old

Found by an independent tester of the core.

## How it showed

With real processes. A host ran on a good copy of its disk, and no client reached it. A neighbour had reserved most of the pool. When the original came back, it counted as old.
All of its local pages were errors, and so were some 900 that had been in the pool. No read was wrong. It breaks P92.

## Cause

A host that is short of pool room takes pages back to its own NVM, and that is a change. The fix for [L1](521-l1-a-short-file-is-padded-and-used.md) forbade it as a run's first change only on a disk with bad records.
But a good copy can be swapped for the original too.

## Fix

No host takes a page back between its start and its first change. That was already so after a recovery ([N682](682-n682-a-stand-in-disk-takes-pages-from-the-pool.md)). The reading of all local records is gone.

A refill can still be a run's first change, if a write waits for its room. Without it that host could take no write. [N745](745-n745-a-host-makes-its-first-change-by-itself.md) closed the other ways.

## Test

`UnevenHosts.ARestartedHostTakesPagesBackOnlyAfterItsFirstChange` loses pages without the fix. The tester's scene passes with it.

## Cost

A host on which no guest has written or freed any page since its daemon started keeps its pool pages where they are. In an overbooked pool that is full, a neighbour may be refused for want of that room.
That cannot be avoided: nothing tells an exact copy from the original, and a page that is taken back has no other copy. [N942](942-n942-a-restarted-host-keeps-its-neighbour-out.md) has an attempt.

## What failed

On paper: letting the original pass although pages were taken back. Its local pages would survive, but those pages would still be lost with the copy.

## Attack

The tester's scene was run again with real processes, and passes. So did about 90 spells on an exact copy in a roomy pool, with reboots and kills: the original kept every page.
Read: without a client, only a refill that is needed or an unfinished removal of a VM can be a run's first change. Nothing new was found.
