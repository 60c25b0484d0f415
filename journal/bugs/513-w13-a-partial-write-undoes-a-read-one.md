# W13: A write of part of a page undoes an unanswered write

Found by the outside review.

## How it showed

A client hung up while its write was committing, and another wrote 512 bytes of the same page. A reader saw the first write, and then the older bytes again in the rest of the page.

## Cause

Changes to a page queue on a lock, which a change leaves when its client hangs up, although it may already be in the journal. The next write then read the page as it was before that change, and was ordered after it.

## Fix

A swap disk's read for a write waits until the page has no change under way. A change that has not reached the journal is dropped before the next one starts, so none can come later.

## Test

`nbd_test.SlowCommits.test_a_write_of_part_of_a_page_keeps_an_unanswered_write_that_was_read`. It fails without the fix. The review's case passes.

## Cost

A write of part of a page may wait for one more commit. Swap never sends one.

## Attack

The review's case passes again. Run: an abandoned write, trim or zeroing, then a write or zeroing of part of that page, at four moments of the commit each, beside a reader. All 24 were right.
