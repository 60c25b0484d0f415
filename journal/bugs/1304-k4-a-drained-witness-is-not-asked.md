# K4: An old disk passes for current, although a drained witness knows better

Known from the ledger's specification, which counted it under the fault model's second exception.

## How it showed

In the simulator. Two witnesses of three record a write, and etcd has not heard of it yet. One of them and the host reboot on disks from just before it. The other witness drains, and runs on with the record. The host then serves the page's former contents.

## Cause

A start did not ask a node that had left. It counted that witness as lost, and one lost witness of three needs no order. A drain hands over catalogs and manifests, but no heads.

## Fix

A drain hands its heads over (rule 16). For each host whose root still names it, the node stops taking records for good, and makes a *bequest*: its head, and its own ids. Every node that stays copies that, and the drain ends once two have it. A node that drains later passes on what it has inherited. A start takes bequeathed heads into account. If a witness has left, and too few others vouch, it hears every node until one shows that witness's bequest. This adds fields to disk format 8 and protocol 7.

A start also still asks each node that has drained and is not retired, and gives all nodes 300 ms to answer, as [one with an external etcd](1551-n1551-a-start-outruns-the-node-that-knows.md) did. That was the first fix, and it missed a node that was switched off.

## Test

`LedgerLimits.NorIsItsRecordLostIfItIsSwitchedOff` was the expected failure. `DrainedWitnessesPassTheirRecordOn` drains three and five nodes in turn.

## What failed

Spin found a stale page in the first form of the rule. A start read the heirs, the witness then drained, and the start went by their earlier answers. So a start asks all nodes again when it learns that one has left (`START_READS_AGAIN_AFTER_A_DRAIN`).

## Cost

A drain beside a host that is down takes a second or two longer, and needs two other nodes of this release. Each pool node keeps up to 768 bytes for each such host. No node can check a bequest, so a broken-into node that drains can spoil a host's bequests with a forged head. Its start then counts those witnesses as lost.
