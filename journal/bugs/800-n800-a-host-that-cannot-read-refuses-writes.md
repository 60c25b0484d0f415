# N800: A host that cannot read its disk refuses writes

Found by the independent check of the promises.

## How it showed

In [the campaign](../680-checking-the-promises-from-outside.md), once it no longer excused this (seed 70017). A host's disk failed every read for five seconds, and `write_timeout_s` was 3.
The host refused 270 writes with ENOSPC, while six pool nodes were in reach and the pool was 60% full. `status` showed OUT_OF_ROOM, whose advice is to add a pool node.

No page was lost or wrong. It breaks P16: the third promise has no exception for a host's own disk. Writes wait for a disk that hangs, and could as well wait for one that fails its reads.

## Cause

The host's NVM was full, and a move to the pool must read the pages first. `Demoter::demote` starts the write timeout after any batch of which nothing reached the pool, also when nothing could be read.
`Demoter::demotion_loop` does so when every extent has been set aside, and `Cleaner::clean` for an extent with records that it cannot read.

## Fix

If no sector of an extent can be read, the host also tries the disk's first block. If that fails too, the disk fails every read. While it does, and the pool could take pages, a failed move does not count towards the write timeout (`Demoter::note_failed_move`).
Damage to a part of the disk counts as before, since it really takes room. Such a move also counts as a corruption, and with recent corruptions the advice of OUT_OF_ROOM names the disk.

## Test

`failing_reads_test.FullHost` and `FullTiers.WritesWaitForADiskThatFailsEveryRead` fail without the fix. `HealthTest.AFullHostWhoseReadsFailIsToldToCheckItsDisk` checks the advice.
`ShardTest` had a test that demanded this refusal. It now demands it once the pool is gone too. The campaign's seed was not run again.

## Cost

Writes to a full host wait for as long as its disk fails every read, as they do for one that hangs.

## What failed

Nothing.

## Attack

Read, not run. Each move reads its extent and so renews the finding, and without a pool the timeout runs as before. A disk whose first block reads, and none of its data, still makes writes be refused, as the fix says. No loss or wrong answer was found.
