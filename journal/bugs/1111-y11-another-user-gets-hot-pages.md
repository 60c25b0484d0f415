# Y11: Another user is given a guest's hot pages

Found by an independent tester (a model) of tenants' isolation.

## How it showed

With `run --from web` on another host, a second user read the numbers of 15,757 hot pages of a guest that had no `-uuid`.

## Cause

A handover's proof is a digest of the guest's UUID, and anybody knows an empty one. The list was then written with the default mode.

## Fix

Without a UUID, the target asks for the list only on behalf of root or the daemon's user. The file has mode 0600.

The limits of a guest without a UUID still pass to whoever names it. Refusing those would drop the limits of migrations that follow the manual.

## Test

`hot_pages_test`. On 0.2.0 it fails for both reasons.

## Cost

A guest that an unprivileged user migrates without `-uuid` arrives with other pages resident than its hot ones.
