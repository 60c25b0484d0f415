# A lease for new clients of swap disks

## The problem

A replaced machine that had not rebooted started from its old disk if nobody answered within 0.3 s, and served its old pages (N724). So did a host whose disk had gone back with its rollback marker (N880).
And a daemon that was merely cut off served any new client for ever, whatever had happened elsewhere. The proofs that nothing could be done assumed that a restarted host must serve with no other node. That promise was our own.

## The design

- A daemon holds a lease for 30 s from the moment at which it *asked* etcd, or a majority of the pool, a question whose answer showed no successor. A new process has none. The clock is `CLOCK_BOOTTIME`.
- An NBD connection is served once the lease has held at any moment of it. Until then its handshake completes and its requests stay in the socket. Memory guests need no lease.
- A start on another machine needs `--take-over`. It fences the pool, then etcd, and waits 33.3 s, which is 30 s of a clock that runs 10% slow. Its disk and its record in etcd both note that the wait is owed.
- `trust-disk` stands in for a lease until the next renewal.

`lab/spec/lease.pml` checks 16 rules in 5 million states. Each is needed.

## Options

| Question | Lost | Chosen |
|---|---|---|
| Where to check | After each read. It would stop a running guest whose host is cut off for 30 s, which is an ordinary fault | Once, after the accept. With the exemption for open connections a later check can never change the outcome, so the read path has no new step |
| What waits | The handshake. Idle handshakes are closed to make room, and the client would not count as the disk's user | The requests |
| How to renew | A request of its own to the pool: 100 a second for each node from 1,000 hosts, on paper | The read of the host's record in etcd that is made every 750 ms anyway, and the counters that a busy host records in the pool. An idle host pays those 100 requests only while etcd is away. They need no sync |
| How a machine is known to have stopped | A note at a clean stop. A restart that reaches only the pool would get a lease while etcd still had the note, so both would have to hold it, and a dead machine leaves none | It never is. Every move is an order, and the operator is the one who knows |
| How to give the order | A command to the waiting daemon. The new machine's address is not in etcd until it has taken over | The flag that moved a host back already |
| What the successor delays | Only its own lease, so that memory guests could start at once | Its whole start. A move has no running guests |

## What failed

- **The wait first came before the start was on record,** so that an interrupted wait would be repeated with no new field on the disk. 4 seeds of 100 failed. Until then a successor reports the counter that its disk had at the move.
  The old daemon woke, told an unfenced node of a later commit, and the successor gave up a good disk. The wait now comes last, and the disk notes it.
- **etcd learnt of the wait's end up to 750 ms late,** so a reboot in that moment waited again. A test with real processes met that at its first run.
- **etcd was fenced only before the pool.** If it is restored in between, no pool node can tell the old daemon, whose roll call then passes. That showed while writing the model.
- The simulator first made every read of a swap disk wait for the lease. Scripts that check that an unrecorded page is *not* answered would then have passed for the wrong reason. Only its guests wait now.

## What an independent attack found

Both finds need a restore of etcd, which the model has. The code did less than the model.

- **A pool node that had lost the successor's fence still counted.** A node takes its fences back from etcd at a reboot, and a restored etcd has none to give. For the lease only a node that knew of its loss was left out,
  not one on an old disk that its peers had yet to expose. For writes and for the roll call neither was. With one node that had missed the successor, that made a majority of three, and both daemons acknowledged writes.
  Now a node that has rebooted or lost data is part of no majority until it has copied the counters from half of the pool, and a successor records a counter of its own run on a majority before its wait.
  etcd stands in meanwhile. The finer rule, to doubt a node only for hosts whose record in etcd is from an earlier era, would keep a little more service with etcd down as well. It was not built.
- **A host without a pool had an empty roll call,** after which the restored etcd renewed the replaced machine's lease. It has nobody to hear, so it now waits for `trust-disk`.
  That does not cover a cold start on old disks, which looks like any power cut, and an order after each of those is too much. So the order to take over states this risk, and says to wipe the former machine's disk.

`lab/sim/run/rivals_test.cc` has the attacker's scripts.

## Cost

From the kill of a daemon to the first page, on processes, as medians of seven restarts in each of two alternating runs. The machine's load was about 200, so only the order of magnitude counts.

| In reach | 0.1.0, ms | With the lease, ms | The first read's own share, before and after |
|---|---|---|---|
| Both | 240, 233 | 324, 165 | 0.5, 0.6; 14.8, 1.3 |
| Only etcd | 452, 447 | 449, 460 | 0.5, 0.6; 0.5, 0.8 |
| Only the pool | 454, 444 | 471, 468 | 0.5, 0.5; 4.0, 1.6 |

The first read waits for the restart's first write to etcd or to the pool. The longest such wait was 126 ms.

- A daemon that restarts with neither in reach serves no swap disk until one answers. That is two faults at once.
- A machine is known by its `/etc/machine-id`, host name and runtime folder. A change of one across a reboot, or of the runtime folder at any time, now counts as a move: it needs the order, and takes 33 s.
  Nothing tells it from a clone. A machine that boots from the network needs a fixed id.
- Two machines that agree in all three count as one, so neither the order nor the wait applies between them.
- While too few pool nodes run to confirm one that has rebooted, as with one of three down, swap disks need etcd. After a cold start or a restore of etcd they then wait for the absent node, or for `pool rm`.
- A daemon of 0.1.0 has no lease. It must be stopped before its host moves.

Every start on another machine is refused without the order now. So the lists of former machines, in etcd and in the manifest, decide little more than which message is shown.
