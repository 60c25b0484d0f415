# K6: A replaced clone takes its host back

Known since [clones got the lease](../455-clones-and-the-lease.md).

## How it showed

Two machines agree in machine id, host name and runtime folder. The replaced one reboots with its service enabled, finds its disk old, and recovers without an order. That fences the machine which has the guests and their local pages.

## Cause

Its evidence is that of one machine which has rebooted onto an old copy of its disk. Only the other daemon knows better, and nobody asked it.

## Fix

A start in another boot whose disk is behind first writes its boot id into the root, without an epoch, and waits 5 s. A running daemon puts its own root back within a second, as it always has, and notes the caller's boot as the former one. The existing rule for a former boot then refuses the start, which needs `--take-over`. No format changes.

That left the clone to take over while its successor was down or cut off. So heads and the root now also name the *hardware*: the board's UUID and the network cards' permanent addresses, hashed, which no image carries. A start on other hardware needs `--take-over` unless its disk is current. The machine id stays as it was, so an upgrade needs no order, and nor does a new board or card beside a current disk.

Clones that share their hardware ids too, or show none, are told apart by [their lists of boots](2460-n2460-a-machine-lists-its-boots.md). So a replaced machine is refused, whatever its disk holds.

## Test

`ReplacedClone` in `lab/sim/run/live_rival_test.cc`. Two cases fail without the first rule, and `IsRefusedWhileItsSuccessorIsDown` without the second. `IsRefusedThoughNotEvenItsHardwareDiffers` fails without the list, and `CloneOfTheLastBoot` is expected to fail. `Hardware` has what goes into the id, and `clone_test` plays the case on real processes.

## Cost

A host that reboots onto an old or empty disk serves 5 s later. A plain reboot does not. One that loses its drive and gets another board or network card in the same reboot needs `--take-over`. The head and the root have a new field, which release 0.2.0 passes over.

## What failed

On paper: an order whenever the ledger has a later incarnation than the disk. Every host that reboots with a new drive would then need one, since a clone with an empty disk looks the same.

It was also a wrong guess that no id of the daemon's own making could help, since an image copies it. An image copies only the ids that were made before it.

## Why the rest stays

What is left is not a replaced machine, but a new one. It is a copy of the machine that has the host, made in the boot in which that last ran it or later, and its drive is empty or old. Its files are just those that the original would have after a power cut that cost it its drive. A copy from before the original's first start, and a machine that cannot keep a list, look like one whose system was installed again. If the hardware ids agree too, and the original is silent, then a rule that refuses the copy makes a lost drive need an order. That is a single fault, and the fault model allows orders only for rare combinations.

## Left to try

Nothing, short of an order for every new drive. None of the fault model's exceptions covers this, since the silent original has the evidence. Giving each clone a host name or machine id of its own rules it out.
