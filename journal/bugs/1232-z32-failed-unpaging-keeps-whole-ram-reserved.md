# Z32: A failed unpaging keeps the whole RAM reserved

Found by an independent tester (a model).

## How it showed

With the pool down, `vm unpage` rightly failed. The pool came back and the daemon restarted. The guest stayed paged, and did not get its limits back. The tester saw another guest refused for that.

## Cause

The order overwrites the limits in the guest's notes, and is itself only in the daemon's memory. The command does not call it off when it gives up.

## Fix

The order is a byte in the VM's lock file, and the guest's notes keep its own limits. A new daemon resumes the order. `"unpage": false` calls it off, and the command sends that when it gives up. If that fails too, the command says that the order stands.

## Test

`UnpageOutcome.test_a_failure_leaves_the_limits_as_they_were` was the expected failure. `unpaged_domain_test.UnfinishedOrder` shows the same through the API, and fails on 0.2.0.

## Cost

None.

## A lead that is no bug

A tester also saw two guests of 128 MiB both unpaged under a cap of 150. The cap covers paged guests, and the manual says that an unpaged one no longer counts in its host's memory. A second opinion (a model) agreed that no promise is broken.
