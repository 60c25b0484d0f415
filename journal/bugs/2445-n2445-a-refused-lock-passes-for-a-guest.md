# N2445: A refused lock passes for another guest

Found by an independent tester (a model), on a stock Debian 12.

## How it showed

With the manual's AppArmor rules, no paged domain started. The message said that the VM "has a guest already".

## Cause

AppArmor allows an exclusive lock only with `w`, and the rules gave `rk`. The library took any failure of the lock for a conflict.

## Fix

Only `EWOULDBLOCK` is a conflict. Any other failure is reported with its file and its cause. The manual's rules give `rwk`, with which the tester's domains started, were saved and were restored.

## Test

`GuestLock.IsAConflictOnlyIfAnotherGuestHasIt`. No test of the project runs under AppArmor.
