# N1571: A member's `--trust-disk` passes for a cold start

Found by an independent tester (a model) of etcd's members, as a lead.

## How it showed

A member on an old disk was given `--trust-disk` beside one that lagged. etcd went on without an acknowledged write, and no restore was noted.

## Cause

The order noted a restore only if the marker showed an old disk, and the reboot that calls for the order erases the marker. Its help named no risk.

## Fix

The member that the order leaves out may have writes that no other has. So on an unconfirmed disk it is always a restore, which the running members learn first. The help says so.

## Test

`lost_writes_test.TwoHadTheWrite.test_so_is_an_order_to_trust_a_disk` fails on 0.2.0.

## Cost

If a member's machine does not return from a general power cut and the order is used, each rebooted host needs an order too. Starting that member anywhere on an empty folder avoids that, if the other two both have every committed entry.

## What failed

Nothing.
