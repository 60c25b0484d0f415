# N1574: A stray bit behind the log ends a member's checks

Found by an independent tester (a model) of the fixes to etcd's members.

## How it showed

One bit flipped in the unused end of a running member's log. After a compaction, a bad bit in its database was then served for 70 s, to the end of the run.

## Cause

A write under way can look like a fault, so a check waited to see the same fault twice. This hole moved with each write, so no check came to a verdict.

## Fix

Ten faults in a row are a verdict too. A member that cannot be spared goes on comparing and sealing its database, if its log accounts for it.

## Test

`member_scrub_test.Scrub.test_a_stray_bit_behind_a_growing_log_is_noticed` fails without the fix. The tester's script passes. No test covers the member that cannot be spared.

## Cost

A member whose checks met a write ten times in a row would stop and restart needlessly, if the others can spare it.

## What failed

Nothing.
