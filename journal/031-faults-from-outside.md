# Breaking real processes from outside

## The problem

The simulator tests the logic. `bench` must test the shipped programs, etcd among them, with no hook inside them.

## Cutting a node off

The options were compared on paper; only the last was built.

- **Relays in front of each port.** They need no privilege. But to cut what a node sends, a relay must know who called it, and etcd does not say.
  They add two wake-ups to each pool read. And a relay's kernel goes on acknowledging, so no sender ever backs off as it would in a real partition.
- **A firewall rule by group id.** It needs root, and changes the machine.
- **A network namespace for each node, routed through one more. Chosen.** A cut is two blackhole rules, and is silent in both directions, for etcd too. Everything
  goes when the process does. Without root it works inside a user namespace. It is set up only in scenarios that cut. `bench` itself passes the cut, so limits are still checked on a node that is cut off.

Where namespaces are forbidden, a scenario with a cut is refused with a message.

## An old disk

A copy taken from a running node is no state that a crash could leave, and ext4 has no snapshots. Stopping the node for a whole copy would be a fault
of its own. So the disk is copied before the run. Ten seconds before the rollback the copy is brought up to date twice, the second time with the node stopped.

## Which errors are right

After a host loses its disk, its local pages must read as errors and its pool pages must not. A guest cannot see which page was where.
So an error is excused only if the page was saved before the loss and read after it, and only for as many pages as status showed on that disk just before,
plus those that the guest touched since. This is a bound, not an identity: a few pool pages wrongly lost could hide behind local pages that the guest overwrote before reading them.
A memory guest stops at its first error, so only NBD guests test the bound. The simulator checks page by page.

## What the first runs found

- **Eviction fed on its own queue.** The pager took victims that were slow as a sign of a silent pool, and chose more beside them, up to 4,096 a guest, each with a 20 ms timer.
  When thirty guests warmed at once, a profile showed the host's thread doing almost nothing but set and fire those timers, and `steady` never left its warm-up.
  A guest now has at most 256 victims in flight.
- **A build that mixed two layouts.** Pool nodes crashed at start after a field was added to a message: the generated headers were not declared to the build, so it took a second run to notice them.
- **That bound was not enough.** In `burst`, 36 guests on a host still kept 9,000 timers going. The loop fires every due timer between two callbacks, so
  reading and checking one extent took 1.8 s, the pool's answers came late enough for 58 uploads to be abandoned, and 7,283 swap-outs were refused in the full scenario. The pager now has one watcher for each guest.
- **A tier over its size.** In `faults`, status showed 457.6 MB of local NVM used, of 454.0 MB. Nothing had overflowed: the room kept for the journal had grown
  under the pages. The check stayed as it was, and status now counts the extents that pages hold as part of the tier's size.

## Still open

`storm`, on 32 cores under a load of 130 that was partly other work, lost nothing but refused 951,165 swap-outs, with a median swap-out of 7.7 s. We suspect the same abandoning:
a pool node that is 150 ms late with a ping counts as silent, and the work that it has been given is thrown away and sent again. This has not been confirmed, nor tried on a quiet machine.

## The private network's addresses

They were first from a private range. But they are written into the cluster's files, and a `status` run from outside the namespaces dialled them
on the real network. They are now loopback addresses, which cannot leave the machine. The first form of that change (fc44cdb) left the kernel no source
address, so every scenario with a cut hung at its start until 16d1491. We had taken a test that timed out in silence for one that passed.
