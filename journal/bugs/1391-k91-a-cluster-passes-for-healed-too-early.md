# K91: A host waits for an order after disks were lost in turn

Found by the simulator, in seed 228229 of an earlier build, and again in mixed seed 500605 once it drew real reboots.

## How it showed

In a healed cluster, a host and two pool nodes lost their disks in turn. The host then waited for `trust-catalog`, which takes three lost witnesses.

## Cause

The simulator's own. In seed 500605, a third node had lost its disk 3 s before the host did. The cluster passed for healed while the host's root still named that node's former boot. So three witnesses were lost, and the wait was the documented one.
Seed 228229 was not replayed. We know only that its story and its complaint were alike.

## Fix

A cluster counts as healed only once each root names the present boot of every witness.

## Test

With that check, seed 500605 heals 4 s later, and passes.
