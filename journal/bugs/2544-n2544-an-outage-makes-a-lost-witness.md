# N2544: An outage of its drive makes a rebooting witness a lost one

Found by seed 738, once other changes had shifted it. It has the same complaint as four of the seeds of [N2302](2302-n2302-six-seeds-that-are-not-traced.md), which were not replayed.

## How it showed

After a general power cut, every read of one pool node's drive failed for a quarter of a second. Another node came back empty. A host then waited for `trust-disk`, since two of its witnesses counted as lost. No page was wrong or lost.

## Cause

The outage began after the node had read its journal, and before it read its record log. Three readings of that log fell within it, so all of the log passed for damaged.

## Fix

If sectors of the log are unreadable and no superblock can be read either, the start waits and reads again. The journal's replay tells an outage from damage by the same test.

## Test

`LoggedRecord.OutlastsAnOutageOfTheDriveWhileARebootReadsIt` failed before the fix.
