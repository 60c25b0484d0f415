# N1822: A recovery believes a rebooted witness beside two that have lost their disks

Found by a random seed of the simulator, on a draft of another change.

## How it showed

All three witnesses went back. Two noticed, and the third only showed a new boot. The host started on an empty disk, recovered without an order, and served a stale pool page.

## Cause

A catalog needed an order only if three witnesses were known to be lost. On its own disk, the same host waited, since a majority was.

## Fix

Beside a lost majority, a witness that does not vouch counts among those three (`ORDER_BESIDE_A_LOST_MAJORITY`). If fewer notice their loss, the fault model's second exception applies.

## Test

`LedgerLimits.ARebootedWitnessIsNotBelievedBesideALostMajority`. Spin finds the stale page without the rule.

## Cost

A host that loses its disk, in a pool of three that has lost two disks and rebooted the third, waits for an order.
