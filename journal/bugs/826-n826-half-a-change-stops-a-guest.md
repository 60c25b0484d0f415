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

The script that showed the bug passes, also when the guest starts only after the change that got no answer.

One case is still open. A guest of over 256 MiB may be at most 32 times as large as its quota, and no entitlement mends that. If it starts after an unanswered `vm set` has left a quota below that in etcd, and the host then loses its disk, the guest is stopped, although it has lost no page. A guest of 512 MiB and a quota of 9 MiB showed that in two runs of two, and the guest lived without the lost answer. `LargeGuestTest.GoesOnIfARecoveryFindsAQuotaOfUnderAThirtySecondOfIt` is expected to fail.

Waiving that limit for a guest that attaches again was considered, and not built. The limit bounds the daemon's memory, and a hypervisor can itself write the sign that it has attached before. The daemon would need a record of its own of each guest's size.
