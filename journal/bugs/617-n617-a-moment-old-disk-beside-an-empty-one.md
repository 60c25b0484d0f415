# N617: A pool disk that is a moment old, beside an empty one

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [W5](505-w5-a-pool-disk-that-is-a-moment-old.md). One node of a pair reboots on a disk that lacks only the last catalog, and its partner and the host lose their disks at the same time. The recovery serves a stale page. etcd was not restored.

## Cause

That commit was known only to the three harmed disks, since etcd and the other nodes heard of it up to a second later. Every surviving byte was the same as if the overwrite had never been sent, and the node had merely rebooted.

## Fix

Each of a catalog's two nodes leaves a *third record* before the catalog counts: its own commit counter, on nodes outside the pair or in etcd. A disk without that commit is then found to be old like any other,
the two nodes admit a joint loss, and the host waits for an operator. A hand-over of a catalog does the same.

Of N members, floor(N/2) third nodes must have the counter, so that the rest cannot confirm the disk, even with a partner that has gone back too. If fewer answer promptly, etcd is asked as well, and either will do.
A node waits for every third node that answers its heartbeats, however slow its disk is. If too few answer, and calls to etcd have failed for a second, its answer says that there is no third record.

**The host then makes the record itself.** It signs the catalog's number, its *floor*, and leaves that in etcd or on floor(N/2) nodes outside the pair. A recovery accepts no catalog below a floor.
The nodes copy floors from each other with the hosts' counters, so a rebooted node of the pair has the floor before its disk is confirmed.

**If the host cannot either, the catalog does not count.** The host tries other pairs, and treats the pool as one that takes no catalog. No pool page is changed, and no page moves to the pool. Reads go on, and so do writes to local NVM.
The rules of [132](../132-undoing-a-refused-write.md) hold unchanged, since only a catalog with its third record counts there: a refused overwrite was either omitted from no catalog, or has been put back in a way that a recovery finds.
A hand-over without a third record still copies the catalog, but proves nothing, and ends no drain.

**A record that only etcd has is passed on.** The pair and the host send theirs to each third node as soon as it answers. Every node also copies both kinds from etcd, within seconds, in case the three are down by then.

## What no fix can cover

etcd has the only third record while no other pool node is in reach, and always in a pool of two. Suppose that it loses that record before any third node has it.

Take two runs, which are alike until a time T, at which etcd is backed up. The other pool nodes, if any, are down from T on. In the first run, the host overwrites a pool page with the pair A and B, and etcd takes the record.
Then the disks of B and of the host are lost, A reboots on its disk of time T, and etcd is restored. In the second, the power fails at T, the disks of B and of the host do not survive, and etcd is restored.
Only the host, A, B and etcd ever heard of the overwrite, and each has lost all that it wrote after T. So every surviving byte is the same in both runs: no evidence survives, and a recovery does the same in both. One of three things must be given up:

1. The overwrite in the first run, although two pool nodes and etcd answer. A pool of two could then never overwrite a page, and a pool of three could not while one node is down.
2. The recovery in the second run. One lost pool disk would then cost all of a host's pool pages, although a good copy of each survives.
3. The right answer in the first run, in which two pool disks, the host's disk and etcd's data are all harmed before any other node has heard of the overwrite.

The first two are the brief's promises, and they are kept. T may be any moment, so nothing that a node notes on its disk can tell the runs apart.

The argument is about a record that only these nodes and etcd could take. It leaves out other hosts, which keep no records for each other: that was not tried, and a cluster may have only one host.

One third node with the record is enough, since the two wait for it ([N901](901-n901-an-absent-node-has-the-last-third-record.md)). If fewer than floor(N/2) have it, and each is retired or loses it with its disk, the argument holds again.
It also holds for a third node that joined after T, and is away during the recovery, if every node that answers has forgotten it or never knew it. Evidence survives there, but nobody can know that there is a node to wait for.

## Test

`PoolWitnessInTurn.ANodeThatWentBackByAMomentDoesNotVouchForItsEmptiedPartner` is the first case, with either node or both going back. The suite `ThirdRecord` has the rest, for pools of two to five.
`NoneCanBeMadeWhileOnlyThePairIsInReach`, `AHostWhosePairIsCutOffMakesItItself`, `AThirdNodeCopiesOneThatOnlyEtcdHas` and `AHostPassesOnOneThatOnlyEtcdHas` fail without the three later parts of the fix.
`AnOverwriteThatIsRefusedForLackOfOneHasChangedNothing` stops etcd at each moment of an overwrite, and then takes the host's disk and a pool disk. The campaign's scene `without-a-third-record` has real processes.
`OneThatOnlyEtcdHasIsLostInARestore` is the first run above, and `OneOnANodeThatAllHaveForgottenIsMissed` has the node that joined. Both are expected to fail.

## Cost

- **Availability.** Without etcd, a host needs floor(N/2) pool nodes besides the pair. So a pool of two needs etcd, one of three or four needs it once a node is down, one of five or six once two are, and one of eight once three are.
  Otherwise overwrites and frees of pool pages are refused, and so are new pages once local NVM is full. An overwrite that was in flight just then gets no answer until etcd or the nodes are back. Memory guests keep their pages, and may wait for a frame: one stands still once all its resident pages are changed ones with a pool copy.
  `status` reports `NO_THIRD_RECORD`.
- A catalog, and so an overwrite of a pool page, takes one more round trip and one more commit on a pool node. Each of the pair calls every other node, with at most one such call open to each.
- In a pool of two, and in a pool of three or four with a node down or slow, it takes a read and a write in etcd instead. A node has one of those open at a time, however many hosts there are.
- A floor takes a signature and another round trip. Before the first, overwrites stall for a second or until a call to etcd has timed out.
- The protocol, a pool node's journal and the disk records in etcd have new fields.

## What failed

The first fix went on without a third record when none was in reach, to keep those overwrites. That left the stale page in a pool of two without etcd.

On paper: counting every reboot beside an emptied partner as a joint loss, which gives up 2. Recording the catalog's number beside the put, to save the round trip: a power cut could leave a number that no catalog ever had, with the same result.
And having the host carry the nodes' own counters: it may write no other node's record in etcd, and a host that lied could make any node's disk look old.

## Attack

Scripts showed holes in the first fix, all closed since: a third node that drains ([N840](840-n840-a-third-record-leaves-with-its-node.md), [N893](893-n893-an-earlier-third-record-leaves.md)), an etcd that is slow ([N841](841-n841-a-slow-etcd-is-taken-for-down.md)),
and a host that reaches what its pair does not. Only read, with nothing found: the count of third nodes for pools of two to five, joins, a retired partner, hand-overs, and catalogs that a host carries.

The floor and the refusal were attacked on real processes, in pools of two to five. With the pair on old or empty disks and the host's disk lost, no page was stale as long as etcd kept its data, even with the pair cut off from it.
With etcd and third nodes killed or cut off under load, no refused overwrite appeared later, no memory guest was stopped, and overwrites were taken again within 2 s of the outage's end. The copying from etcd was only read. Three things were found:

- Stale pages after a restore of etcd, although a third node had the record. In a pool of four or five, only one third node is up, and it has just returned from a long absence. Both disks of the pair go back to before its return,
  the host's is lost, and that node boots late. Fixed as [N901](901-n901-an-absent-node-has-the-last-third-record.md).
- A memory guest that starts during the outage, in a VM whose last guest had pool pages, stood still at its resident limit until etcd was back, with room in local NVM. Fixed as [N902](902-n902-a-new-guest-waits-for-etcd.md).
  A guest that was running stood still in several runs too, which remains a cost.
- The audit's new excuse also covered a third node that was cut off only from the host, where the pair can make the record. It has been narrowed.
