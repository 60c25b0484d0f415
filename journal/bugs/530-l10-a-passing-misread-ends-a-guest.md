# L10: A passing misread ends a memory guest

Found by the outside review.

## How it showed

A hundred local records read wrong for half a second. The guest that needed one was stopped, and its thousands of intact pages were then freed.

## Cause

`PageReader` gave the same error, `lost`, for a page of which no record is left and for a record that does not read right. Wrong bytes got three tries, and a read error 2 s. The pager stops its guest at any failed swap-in.
The same held for a pool record whose copies all read wrong, and for a page whose last write may have been torn.

## Fix

The reader fails with `lost` only if the page was lost with the host's disk, or if every pool node says that it has no copy, or only one from before the record was written. Otherwise it fails with `corrupt`.
The pager then keeps the fault waiting, and tries again at least once a second. A prefetch is just dropped. `status` reports PAGE_UNREADABLE with the page, and with `tierswap vm rm NAME --force`, which ends the wait. There is a metric and an alert for it.
A swap disk still answers EIO, since its client can ask again.

## Test

`tests/unreadable_page_test.py`, and `GuestPage.AGuestWaitsForRecordsThatReadWrongOrNotAtAll` for both tiers and both kinds of misread. Both fail without the fix, with a stopped guest.
The simulator no longer lets a misread excuse a stopped guest. `passing_misread_ends_guest.py` passes.

## Cost

A guest whose record is damaged for good now waits for an operator, where it used to be stopped. Nothing else is slower. A host's status has one new field.

## What failed

Nothing.

## Attack

Read: the pool reader's verdict for silent, starting, outdated and damaged holders; a free, a prefetch and a demand that meet a waiting load; other paths that stop a guest. Nothing was found.
Run: the tests and the review's script, which pass.
