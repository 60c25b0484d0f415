# N2042: A roll call needs an order after two witnesses have drained

Found by an independent tester (a model) of the pool, on real processes.

## How it showed

A host's daemon was down while two of its four witnesses drained, and etcd's only machine rebooted. The restarted daemon's swap disk answered no read until `trust-disk` (2 runs of 2). After a reboot of the host it needed no order.

## Cause

A start goes by the bequests of drained witnesses, but a running host's roll call counted them as lost.

## Fix

The roll call reads the bequests too, unless their head is a successor's.

## Test

`LedgerLimits.ARollCallNeedsNoOrderAfterTwoWitnessesHaveDrained` fails without the fix. `DrainedWitnesses.CountAsLostIfASuccessorHadFencedThem` guards the other side.

## Cost

None. No format changes.

## What failed

Believing every such bequest. Spin found a stale page, since a bequest has the head but not the fence of a successor that has yet to send one. So a witness that was fenced beyond its head now names no boot in its bequest, and stays lost for a roll call (`BEQUEST_SHOWS_A_LATER_FENCE`).
