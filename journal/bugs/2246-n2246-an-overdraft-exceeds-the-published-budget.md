# N2246: A pinned guest's overdraft exceeds the published budget

Suspected by a model that read the fix for [N2131](2131-n2131-many-outside-reads-hang-a-guest.md). A developer (a model) reproduced it with a real QEMU.

## How it showed

A guest whose frames were all pinned held 44 MiB, under a published budget of 40.

## Cause

The budget knew nothing of overdrafts.

## Fix

The pager adds the excess that it has allowed to the published budget, and takes it off once the guest is within its limit. Other guests' shares do not change.

**A part is open.** In 1 run of the first 12 with the fix, the guest was once seen 42 pages beyond the budget. The cause was not found.

## Test

`OutsideReader.test_the_published_budget_covers_what_they_pin` failed before the fix. It demands that the budget's peak covers the guest's. Its check of every single sample is marked as a race.

## Cost

Meanwhile the budget can be above the host's cap.
