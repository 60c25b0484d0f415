# N3856: A restart beside a stopped guest swaps another out

Found by an independent tester (a model).

## How it showed

For 5 s after a reload beside one stopped guest, a guest that was entitled to all of its RAM lost up to 81 pages, with 110 GiB available.

## Cause

While a guest is absent, the others get no more than their last limits, since it may hold what they had lent. Under the default `sharing` a last limit is only what was in use. So all entitlements were scaled down to that sum.

## Fix

What the machine shows to be free is no absentee's. The others' allowance rises to their entitlements as far as the machine could lend, and the published budget rises with it.

## Test

`BlindBudgetOfAbsentees`.
