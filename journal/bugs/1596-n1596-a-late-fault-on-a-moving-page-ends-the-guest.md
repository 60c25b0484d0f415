# N1596: A late fault on a page that is being moved ends the guest

A lead of an independent tester (a model) of the fix for [K1](1301-k1-pinned-stores.md).

## How it showed

On Linux 6.1, `SEEK_DATA` called a page a hole while `mbind` moved it, in 31,401 of 2.5 million calls. Nine minutes of stress did not hit that in the product. With that behaviour in the simulator, the pager ended its guest: "discarded behind the pager's back".

## Cause

A fault may be reported after its page has come in. The pager then asks whether the page is present, and since K1's fix each victim is moved.

## Fix

A fault on a page whose eviction is under way only wakes the guest, which faults again if it needs to.

The kernel may also move a page by itself, as in compaction. The same question could then get the same wrong answer, and so could a new pager's search for present pages. That was not tried, and this fix does not cover it.

## Test

`MovingPage.ALateFaultOnItDoesNotEndTheGuest` fails without the fix.

## Cost

None.
