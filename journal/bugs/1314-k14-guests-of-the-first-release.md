# K14: A guest that 0.1.0 started lacks two later safeguards

Found by a reviewer (a model), in [a check of the promises](../439-an-outside-check-of-the-promises.md).

## How it showed

A guest that brings no memfd for its pages' versions, like those of 0.1.0, had its `.versions` file deleted. After a restart of the daemon it was stopped with "page 0 of VM web is lost", although its pages were stored.

Such a guest also keeps `vmx` or `svm` through an upgrade, and can lose writes if it runs guests of its own. That half has no test, and was not staged: it needs nested KVM under 0.1.0's library.

## Cause

That file is the only record of which versions the guest has saved. And a running guest keeps the library and the processor with which it started.

## Open

The fix left to try: for the file, keep the versions in a memfd that outlives the daemon, as in systemd's store. For nesting, no fix is known but to restart the guest.

## Test

`DamagedNotes.test_a_guest_outlives_its_file_of_versions` in `tests/memory/damaged_notes_test.py` is expected to fail. It passes with its trigger left out.
