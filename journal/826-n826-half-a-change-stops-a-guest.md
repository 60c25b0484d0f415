# N826: Half of a `vm set` stops a guest that lost no page

Found by an independent tester of the clients and connectors.

## How it showed

`vm set` raised a paged guest's entitlement and lowered its quota. etcd took the quota, but its answer was lost, and so was the host's disk before it reached etcd again. After the recovery the guest was stopped, although it had no page swapped out (P51, P55).

## Cause

The failed change left the guest its old entitlement, and the recovery took the new quota from etcd. The guest could not work within both, and a guest that is refused as it attaches again must end.

## Fix

A guest that attaches again is entitled to as much as its quota makes it need. Its maximum rises with that. A new guest is refused as before.

## Test

`LimitsTest.AGuestGoesOnIfARecoveryFindsTheQuotaOfAChangeThatFailed` fails without the fix. The tester's script passes.

## Cost

Such a guest has an entitlement that nobody has named, between the old one and about the one that was asked for. `vm show` has it.

## What failed

On paper: keeping the higher entitlement whenever the change fails for want of an answer. Most such failures leave the old quota, and should then change nothing.

## Attack

Not attacked yet.
