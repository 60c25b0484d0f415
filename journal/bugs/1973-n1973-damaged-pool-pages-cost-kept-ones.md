# N1973: Damaged pool pages cost a guest its kept pages

Found by an independent tester (a model) of the ledger's fixes, on real processes.

## How it showed

A host returned on an old disk, and its guest's first pool pages were damaged in both copies. All of that guest's current local pages were given up (4 runs of 4).

## Cause

The recovery reads the guest's mark from its first four pool pages, and took one that it could not read for another guest's. Four timeouts did the same. This is a gap in the fix for K11.

## Fix

While kept pages depend on the mark, the recovery does not guess.

- It tries each pool page in turn.
- If a pool page's version is earlier than a kept one's, it is not a later guest's, and no record is needed.
- Otherwise it goes on trying. If all the records are damaged, it offers `discard-pages`, which deletes only that VM's pool pages.

## Test

`test_damaged_pool_pages_cost_no_local_page` in `kept_pages_test` fails without the fix. So does `test_later_pool_pages_that_are_all_damaged_need_an_order`, which has the wait.

## Cost

A host on an old disk waits for an order if every pool page of one paged guest is damaged, and none is older than that disk's own.

## What failed

On paper: keeping the pages under an unknown mark. A later guest would then free its own pool pages with its predecessor's, although the damage may pass.

## Since

[2400](../2400-the-guest-chooses.md) removed the search for a mark, and with it the wait, the order and their test.
