# N2045: A start without the drive hides that etcd went back

Found by an independent tester (a model) of the fix for K8, on real processes.

## How it showed

A host without a pool was moved, and etcd went back to before that. The replaced machine started without its drive, and then with it. It served stale pages without an order (2 runs of 2).

## Cause

The first start numbered the set anew, above the number on the drive. This is a gap in the fix for K8.

## Fix

A recovered disk leaves the number alone until its first change. From then on the other disk is old.

## Test

`MoveThatEtcdForgets.SoDoesOneThatFirstStartsWithoutItsDrive` fails without the fix. The tester's script still fails as it is, since its host is idle before it stops, which [N2044](2044-n2044-idle-commits-make-a-current-copy-old.md) has left open. With one write before that stop, it passes.

## Cost

None. Until that change, such a host has no page of a swap disk that could be stale.
