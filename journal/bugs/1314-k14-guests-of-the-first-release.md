# K14: A guest that 0.1.0 started lacks two later safeguards

Found by a reviewer (a model), in [a check of the promises](../439-an-outside-check-of-the-promises.md).

## How it showed

A guest that brings no memfd for its pages' versions, like those of 0.1.0, had its `.versions` file deleted. After a restart of the daemon it was stopped with "page 0 of VM web is lost", although its pages were stored.

Such a guest also keeps `vmx` or `svm` through an upgrade, and can lose writes if it runs guests of its own. That half has no test, and was not staged: it needs nested KVM under 0.1.0's library.

## Cause

That file is the only record of which versions the guest has saved. And a running guest keeps the library and the processor with which it started.

## Fix

The notes that such a guest does keep now have a checksum of its saved pages and their versions (`host/pager/version_sum.h`). If the file is gone, the daemon sums the versions in its index. If the sums agree, it writes the file anew. If they do not, as on an old disk, the saved pages are errors as before.

This needs one attach to a daemon of 0.3.0 while the file is there.

For nesting, the loss came from pages that KVM pins. [The search for pins](1301-k1-pinned-stores.md) finds any extra reference, and needs nothing of the guest, so those pages now stay resident. That is an argument: no nested guest was run.

## Test

`DamagedNotes.test_a_guest_outlives_its_file_of_versions` fails without the fix. `PageVersionsTest.AGuestWhoseVersionsAreGoneGetsNoUncheckedPage` covers sums that differ.

## Cost

For these guests only: a hash of 16 bytes whenever a page leaves or returns, and one for each saved page at an attach. That was not measured.
