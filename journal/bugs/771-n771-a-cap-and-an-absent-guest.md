# N771: Under a cap, an absent guest keeps a new one from getting any frame

Found by a developer who followed up a suspicion of the outside review.

## How it showed

An outside review suspected it. A host had a memory cap, and its only guest did not attach again after a restart of the daemon. A new guest then got no frame, although the cap left room for it.

## Cause

While a guest is absent, the others get only what they had between them, and what new entitlements bring. Under a cap those brought nothing.

## Fix

A new entitlement brings what the cap leaves above the budget in force, which covers all that absent guests can hold.

If the budget in force has reached the cap, a new guest shares the frames of the DRAM tier and of the guests that are attached. If there are none, it waits, and `status` names the absent guest.
That is no bug: the absent guest may hold everything that the operator allows, and only its own pager can take a frame from it.

## Test

`sharing_test.AbsentGuestTest`. It fails without the fix.

## Cost

None.

## Attack

Its test was run again, and the change was read. Nothing was found.
