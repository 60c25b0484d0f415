# N3858: A guest's RAM loses its lease although nobody has opened it

Found by an independent tester (a model), in the fix of [G1](3500-g1-a-scanner-zeroes-swapped-pages.md). No release had it. Fixed.

**How it showed.** Of 24 paging guests on two cores, one logged "has no lease" within 13 s, in 3 runs of 3. Its minor faults then went through the daemon for good. Nothing was lost.

**Cause.** The pager counts a guest's frames, and then the pages of its file. A fault between the two looks like a stray, and the sweep ended the lease before it had found one.

**Fix.** The sweep ends it only at a page that is present and unflagged under the lock of punches.

**Test.** `DroppingStrays.EndsNoLeaseIfThereAreNone`.

**Cost.** None.
