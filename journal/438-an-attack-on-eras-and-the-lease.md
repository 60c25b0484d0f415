# An attack on eras and the lease

An independent review read both fixes as they first landed, and tried to make them give a wrong answer, lose a page, stop guests or ask for an order.
Every era was announced, as the supervisor does it. All figures are from the simulator, except the last row of the first table, which ran real etcd members.

The scripts run several daemons of one host on a swap disk of one page, and are the only client of them all (`lab/sim/run/test_rivals.h`).
The usual model follows one daemon only, so it cannot see what a replaced one answers.

## What it found

| What happens | Result | Cause |
|---|---|---|
| A successor fences two pool nodes of three. One comes back old or empty, beside the third, and etcd goes back | The replaced machine gives a new client the old page, and acknowledges writes: 8 of 12 variants | The fence was lost, a restored etcd does not give it back, and the node counted towards a majority all the same |
| A host without a pool is taken over. The successor goes down, and etcd is restored | The same | Its roll call had nobody to hear, and so ended at once |
| Without a pool, etcd forgets two reboots. An empty disk recovers and writes, and the former disk returns | A stale page, with no order for that disk | The recovery got a lower incarnation, and the roll call's note was compared as a counter |
| Without a pool, a VM is removed, etcd is restored, and the disk is lost 3 s later | The VM returns | The roll call was noted before the VMs' records were mended, which happened every 30 s |
| An overwrite of a pool page is refused, etcd is restored, and the host loses its disk | A page with two copies is lost, with no order | Only etcd had the note of the refusal |
| Two etcd members reboot on old disks, beside one that is confirmed but lags | That one shows a host the old era: 3 runs of 4 | Only the other two had an era pending |

Three of the six need a host without a pool, which the random simulations never have. The rule "hear every pool node" is met by an empty pool.

## The first mends, attacked again

- **The lost fence.** Pools of two to five nodes; an empty or old disk, with or without a reboot; a restore or a cold start; the replaced daemon running, restarted or rebooted; two nodes joining; a second reboot of the node. None of 504 runs gave a stale page or an acknowledgement.
- **The lagging member.** 18 runs of 18 passed.
- **Without a pool,** a cold start on old disks still lets a replaced machine serve. A cold start cannot wait for an order, so `--take-over` now states that risk.
- The mends of the third, fourth and fifth finds came after the review. [A second one](#a-second-review-of-the-last-mends) attacked them.

## What held

| Tried | Runs |
|---|---|
| A kill, a power cut, a lost disk or a restore at every 3 ms of a take-over. The successor never served within the former lease, and without a restore it needed no further order | 780 |
| The successor loses the pool at every 2 ms of its start, etcd is restored, and the first machine starts again without `--take-over`. Runs in which either merely waits are counted too | 240 |
| A pool node loses the fence without any restore, and loses etcd at each moment of its start | 288 |
| Two nodes join on the replaced machine's side of a partition | 4 |
| A general power cut long after a restore, with and without the host's disk | 8 |
| `trust-disk`, a renewal, and then a take-over: the waiver had ended | 1 |
| Random partitions, reboots, old disks, take-overs, cold starts and repeated restores on two machines, with a check after each step that at most one has a lease | 3,000 |

The random runs prove little. They missed the lost fence even when each began with a take-over in a partition, and found the case without a pool in only 3 runs of 100. Every find came from reading the code.
Smaller forms of the first, third and fifth rows are in `take_over_faults_test.cc`.

## Waits that it met

- In a cluster that was ever restored, a new host waits for every pool node, and needed an order if it had no pool. It also needs one if it loses power within 70 ms of its first start.
- In a pool of two with one node down, a cold start of etcd stops swap disks until that node is back or retired.

## Only read

- A member that is run with `--trust-disk` has an era pending, but a confirmed one beside it answers meanwhile. That falls under the order's risk.
- A sole member that reboots on an old disk begins a cold start, not a restore.
- A machine is known by its `/etc/machine-id`, its name and its runtime folder. A clone that shares all three needs no `--take-over`, and waits out no lease.
- A pool node of 0.1.0 does no roll call, and does not say that it may have lost a fence. Both fixes hold only once the pool is upgraded. No mixed cluster was run.
- A connection is checked for the lease after its handshake and before its first request is read, so no queued request gets past it.

## A second review, of the last mends

Another independent review attacked the order for every recovery, the roll call's two notes, and the direct read of an unchanged page's copy. It mended its own finds, and nobody has attacked those mends.

| What happens | Result | Cause | Mend |
|---|---|---|---|
| Without a pool, etcd forgets a host's reboots while that is cut off. Another machine takes over and writes. The first daemon, running or restarted, reaches etcd again | It gives a new client the old page, acknowledges writes, and stops its successor: 3 of 6 variants | Its incarnation is no lower, so it overwrote the record, and took the successor's roll call there for its own | A daemon stops if an incarnation was issued since a restore that its disk has not noted |
| Without a pool, a host recovers after a restore, under a lower incarnation than its lost disk had. Then a backup of that disk's time is restored | The current disk is wiped before any order is asked for, so the right backup no longer helps | The abandoned record outranks the disk | Such a disk waits for `discard-pages` first |
| A daemon has no descriptor to spare | The read-back goes through the cache, unnoticed | Each read opened the file again, and took any failure for a file system without direct I/O | One descriptor, opened at the start |

The first two have one root: without a pool, nothing keeps incarnations rising across a restore. The tests are in `roll_call_faults_test.cc` and `nvm_file_test.cc`.
The first mend costs one read of the era for each process whose record is from before the last restore.

| What held | Runs |
|---|---|
| Without a pool: a kill, a power cut, a lost disk, a second restore, or a copy of the disk that returns later, at every 2 ms after the roll call's first note. No removed VM and no stale page | 225 |
| The same with three pool nodes, at every 3 ms | 150 |
| After a restore, a start on an empty disk loses power at every 2 ms, and an old disk returns. It never served | 60 |
| An emptied etcd that claims to be new, with and without a pool: an empty disk, an old one, and a second machine beside a daemon that is cut off | 6 |
| `host add` gives a forgotten host's number to another machine. The former daemon stops, or waits for an order after a reboot | 2 |

The last three rows ran only after the mends, and only the first row is kept as a test. In the fourth, a host without a pool starts afresh on its empty disk, since no record of it is left.

Only read:

- A file system without direct I/O still answers the read-back from its cache, and says nothing. So does a kernel that wants buffers aligned to more than 512 bytes.
- After a take-over and then a further restore, a replaced daemon without a pool can still inherit a roll call. `--take-over` states that risk.

## Two more ways to that wipe

The second review saw them in the code, and sweeps then reproduced both (`BackupOfAnAbandonedHistory`).

| The abandoned backup is restored | Runs that lost the disk | Mend |
|---|---|---|
| Between a start's look at the evidence and its new incarnation | 13 of 100 delays, 17 to 29 ms | The start compares the two eras, and waits for `discard-pages` |
| Under a restarted daemon of the same incarnation, just as it makes the commit with the backup's number | 1 of 40 counts of writes | The daemon stops as if it had rebooted, and no longer marks its disk as old |

A wait at the next start alone would not have done for the second: the mark is durable, so the right backup would no longer have helped.
