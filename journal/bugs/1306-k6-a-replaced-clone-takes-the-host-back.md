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

`ReplacedClone` in `lab/sim/run/live_rival_test.cc`. Two cases fail without the first rule, and `IsRefusedWhileItsSuccessorIsDown` without the second. `IsRefusedThoughNotEvenItsHardwareDiffers` fails without the list. `Hardware` has what goes into the id, and `clone_test` plays the case on real processes.

## Cost

A host that reboots onto an old or empty disk serves 5 s later. A plain reboot does not. One that loses its drive and gets another board or network card in the same reboot needs `--take-over`. The head and the root have a new field, which release 0.2.0 passes over.

## What failed

On paper: an order whenever the ledger has a later incarnation than the disk. Every host that reboots with a new drive would then need one, since a clone with an empty disk looks the same.

It was also a wrong guess that no id of the daemon's own making could help, since an image copies it. An image copies only the ids that were made before it.

## The rest: an order

What was left is not a replaced machine, but a new one: a copy of the host's machine from its last boot, with an empty or old drive. Its files are just those that the original would have after a power cut that cost it its drive. Two releases kept that hole, since the only fix makes a lost drive need an order. A right answer comes first, so 0.5.0 pays that price where it must.

An old or empty disk in another boot now needs `--take-over` unless the hardware vouches for the machine. It does so only if `/proc/cpuinfo` shows an x86 without a hypervisor, and its id has something in common with the last run's. A hypervisor that hides itself and copies the ids passes.

A standalone host is exempt, since its clone has its own etcd. It is known as `setup` knows it, by having no pool and its one etcd at `127.0.0.1:7420`. A new setting would have missed the hosts of 0.4.0, and any loopback address would have exempted every local cluster.

`VirtualClone` and `StandaloneHost` in `lab/sim/run/two_machines_test.cc`, `CloneOfTheLastBoot` and `virtual_clone_test` show it.

**Cost.** A virtual host, or one that is not x86, needs one order when it reboots onto a new or old drive. It needs no new key, and nothing changes within one boot.
