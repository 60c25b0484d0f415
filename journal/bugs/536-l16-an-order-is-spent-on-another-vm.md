# L16: An order to discard pages is spent on another VM

Found by the outside review.

## How it showed

An operator agrees to give up a recovering host's damaged segments. They read right before the host acts. The host then waits for a VM that a restored etcd does not list, and deleted that VM's pages under the earlier order.

## Cause

An order named only the remedy, and held until some wait took it. Three different waits offer that remedy.

## Fix

An order to discard pages lapses as soon as the host states another cost, or none. The command also sends the cost that it has printed, and the host refuses the order if that is no longer the one on offer.
Likewise, an order to trust a disk lapses if the disk is then shown to be old.

## Test

`Recovery.AnOrderToDiscardDamagedSegmentsIsNotSpentOnAForgottenVm` failed without the fix. `Recovery.AnOrderIsRefusedUnlessItsCostIsTheOneOnOffer` covers the command's side. The review's `discard_order_carries_over.py` passed.
That script fits no longer: it looks for slots of 32 bytes, and they have had 40 since [S2](552-s2-one-pool-key-harms-any-host.md). With that figure changed, it passes.

## Cost

An operator may have to give the order again. `StartOverride` has one more field.

## What failed

Nothing.

## Attack

Only read, and the tests were rerun. Every path from one of the three waits to the next states another cost in between, also if the next has the same size. Within one wait, what is given up can only shrink,
or is "all of its pages". An order does not outlive the daemon. Nothing was found.
