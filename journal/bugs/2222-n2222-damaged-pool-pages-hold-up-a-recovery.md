# N2222: Damaged pool pages hold up a whole recovery

Found by an independent tester (a model) of recovery, on real processes.

## How it showed

Both copies of a paged guest's pool pages were damaged, and the host returned on an old disk. After 120 s it served no VM, and offered no order.

## Cause

`Recovery::find_guest_mark` needs one good record, and tries every page in turn before it offers `discard-pages`.

## Fix

Open. None was tried. Left to try: read many at once, or offer the order while the search goes on.

## Test

None fails, since it shows only as a time. `KeptPages.test_later_pool_pages_that_are_all_damaged_need_an_order` plays it with eight pages.
