# Z30: Unpaging never brings back the last pool page

Found by an independent tester (a model).

## How it showed

A guest had written all its 32 MiB, on a host with 8 MiB of NVM. `vm unpage` failed on a healthy cluster. The tester counted one page missing.

## Cause

Unpaging asks for pages as prefetches. `Fetcher::install_ready` keeps one frame back from those, even when the limit is the whole RAM.

## Fix

No frame is kept back when the limit covers all pages, as `DirectLoader` already had it.

## Test

`UnpageOutcome.test_a_full_guest_gets_its_last_page_from_the_pool` in `tests/hypervisors/unpage_outcome_test.py` fails without the fix. The tester's script passes.

## Cost

None.
