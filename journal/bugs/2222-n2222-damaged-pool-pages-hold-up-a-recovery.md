# N2222: Damaged pool pages hold up a whole recovery

Found by an independent tester (a model) of recovery, on real processes.

## How it showed

Both copies of a paged guest's pool pages were damaged, and the host returned on an old disk. After 120 s it served no VM, and offered no order.

## Cause

`Recovery::find_guest_mark` needs one good record, and tries every page in turn before it offers `discard-pages`.

## Fix

The recovery no longer needs a guest's mark, so that search and its order are gone; see [2400](../2400-the-guest-chooses.md).

## Test

`KeptPages.test_later_pool_pages_that_are_all_damaged_stay_and_need_no_order` damages 256 pages.
