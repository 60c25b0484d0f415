# Z9: A local page that is misread is an error at once

Found by an independent tester (a model), on the unchanged programs at c7a19e5d.

## How it showed

A host's drive misread for half a second, and reads failed after 12 to 19 ms. The manual promises 2 s of retries.

## Cause

Only read errors got that time. Wrong bytes got three attempts.

## Fix

Both get the same.

## Test

`test_a_swap_in_asks_the_drive_until_it_is_right` in `tests/recovery/misreading_drive_test.py` fails at c7a19e5d on all three media. The first script passes.

## Cost

A read of a page that is really damaged fails after 2 s.
