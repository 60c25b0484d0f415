# K21: A cold start of etcd stops swap disks in a small pool with a node down

Known from [an attack on eras and the lease](../438-an-attack-on-eras-and-the-lease.md).

## How it showed

In a pool of two with one node down, writes go on through etcd. After a cold start of etcd, none is saved.

## Cause

In a new era, etcd counts only once the host has heard a majority of its witnesses (rule 11). Of two, that is both. [Z15](1215-z15-a-reboot-of-etcd-and-a-witness-stops-writes.md) is the case of three.

## Fix

A roll call must meet a node that any successor has fenced. So a set now says whether its two witnesses were the whole pool. If so, a start hears both (`FENCE_ON_TWO`), and one that answers in its named boot ends the roll call. Before, a start could make do with one of the two and a node outside the set.

## Test

`LedgerLimits.ASwapDiskOutlastsAColdStartOfEtcdBesideHalfAPoolOfTwo` was the expected failure. Spin finds no stale page with a rival, an old etcd and an old pool disk, and finds one if a start need not hear both.

## What failed

The rule first held for every set of two. `Recovery.ASecondLossDoesNotReturnWhatTheFirstRecoveryDidNotSee` then waited for one dead node of three, since a start beside a dead node chooses two witnesses.

## Cost

A pool of two needed both nodes for a start anyway. A successor does not fence a witness that was retired with `pool rm --force`. If that node still runs, beside the replaced host and an etcd that has forgotten both orders, it now ends the roll call alone. In a larger set that takes a majority of such nodes.
