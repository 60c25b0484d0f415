# N2046: A card that a guest had makes a machine pass for a clone

Found by an independent tester (a model) of the fix for K6, on real processes.

## How it showed

A daemon restarted while one network card was missing from sysfs, as under VFIO. The same machine later rebooted with a new drive, and needed `--take-over` (2 runs of 2). Release 0.2.0 recovers.

## Cause

All ids went into one hash, which had to be equal.

## Fix

The board and the cards have separate bits, the cards' as a Bloom filter. Two machines differ only if their boards do, or if each has a card that the other lacks. Freeing dead segments after a reboot (Z17) still needs equal ids.

## Test

`Hardware.IsAnotherMachinesOnlyIfSomePartContradicts`, and the tester's script.

## Cost

Each part has fewer bits. Two machines with one card each and no board id pass for one about once in 100,000 times.
