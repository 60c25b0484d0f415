# G12: A pool drive that lies keeps getting second copies

Found by an independent tester (a model). Fixed.

## How it showed

One of four pool drives returned wrong bytes, or dropped its writes. Its node had found 100 bad segments and still got its share of new ones, which `status` counted as copies. One more lost drive then took an eighth of those pages.

## Cause

The probe of the disk asked only whether a read succeeds. Nothing read a new copy back before the scrub's next pass, which may take a week.

## Fix

Each probe now also reads back what was just written (`pool/store/read_back.h`):

- the superblocks, of which one must have the last commit. That finds a drive that garbles every read, even on an idle node, and one that drops every write;
- one block of the newest copy. Three wrong ones in a row find a drive that keeps its superblocks but loses data.

After three such probes the disk has failed, like one that fails every read: hosts write elsewhere, peers replace its copies, and `status` says POOL_DISK_FAILED. If it recovers, the node checks all of its copies at once. One that has lost new copies must show one of them right again, or be restarted: our first version forgot them once they had been replaced, and so took new copies every minute.

## The attack on the fix

A second independent tester (a model) let a drive drop its writes for only 1.6 s. The node found its newest copy wrong, mended that one, and checked no other. With one more lost drive, 18 to 36 of 200 pages were gone, where a lie of 2.9 s lost none. So one sign of a lie now has every copy checked that arrived since the probe before, or arrives until the next (`.OneThatLosesNewCopiesBrieflyHasThemAllMended`).

That still left two gaps, which a tester suspected and the simulator showed. A probe that read no new copy ended the doubt: one on an idle node, or one that reviewed three wrong samples and found them mended. Copies that were lost just afterwards stayed unchecked, if good ones came before the next probe. The doubt now lasts until a sample reads right (`DiskThatLosesNewCopies`). A disk that dropped mended blocks too, for 2.1 to 5.9 s, had left no bad copy even before.

A lie that falls wholly between two probes is damage like any other, which only the scrub or a read finds.

## Test

`FailedDisk.AnIdleOneThatReturnsWrongBytesIsReplaced` and `.OneThatLosesEachNewCopyIsReplaced`. `.OneWhoseStoredCopiesHaveAllRottedHasNotFailed` holds the other side.

## Cost

A sector a second on an idle node, and up to 128 KiB more on a busy one. Copies that arrive in the first three to six seconds of the lie count until then.

## What was rejected, on paper

- Counting what the scrub finds. Old damage says nothing about the drive of today, and a node that had failed could not mend it.
- Counting blocks that do not read right after their mending. A few worn blocks would then fail a whole drive for good.
- Reading every new copy back before the answer. It doubles a storm's I/O, and a drive's own cache would answer.
