# N1954: One bad byte in a start mark fails migrations

Found by an independent tester (a model) of the pager's fixes, on real processes. It is new since 0.2.0.

## How it showed

A byte of the last numbered start mark went bad between two migrations. The next failed with "has lost writes", although none was lost (2 runs of 2). That lasts until the daemon restarts.

## Cause

`RunningMarks` allows for a bad mark only at its very first write.

## Open

Not tried yet: look at both marks whenever a watch begins anew.

## Test

`RestartedTarget.test_one_bad_byte_in_a_start_mark_is_no_loss` is expected to fail.
