# N1913: A misread is written over etcd's log

Found by an independent tester (a model) of disks and recovery. Release 0.2.0 has it too.

## How it showed

The last page of a sole member's log left the page cache, and the drive misread it once. The member refused its disk from its next start on. No answer was wrong.

## Cause

etcd appends through the cache. The kernel reads a page that it lacks, adds the new bytes, and writes all of it back, over acknowledged entries.

## Fix

The supervisor follows the log's end every 50 ms. It now locks the 32 KiB from there on in memory.

## Test

`pinned_log_test` fails without the fix. The tester's script passes, since the drive is not read.

## Cost

Three system calls every 50 ms, and at most 64 KiB of locked memory, which needs no higher limit.

## What remains

A page that etcd has just added to the file, or beyond those 32 KiB, is unlocked until the supervisor's next look. It would have to be evicted within that time, and then be misread. Closing that gap needs direct I/O in etcd itself. The member's check still finds such damage.
