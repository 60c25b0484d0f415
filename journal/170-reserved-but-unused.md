# Reserved, but unused

Figures are from simulation unless said otherwise. This replaces the loans of [094](094-who-gets-the-last-room.md) and the journalled spare credit of [023](023-grants-and-extents.md).

## The problem

The brief says that nothing is refused while quota and reachable space remain. Our promises had four exceptions to that, so we scripted each: two hosts
reserve the pool between them, one writes, and the other stays idle (`src/sim/reservation_test.cc`).

| Case | Before: how full the pool was at the first refusal | Now |
|---|---|---|
| One node of four is lost | 44% | The writer fills its quota, and the first refusal comes above 85% |
| One node of four was drained | 44% | The same |
| Both hosts overbook three times | 50% | Above 85% |
| Real processes: both overbook four times, three nodes of 64 MiB, fio writes to one VM | 51% | 92% |

The cause was one rule: an unused floor was kept from every other host's new data, whether or not the pool could still honour all floors,
and whether or not the floor guaranteed anything. Random seeds never showed it. The checker counted other hosts' reservations as full, excused every refusal while a node was down, and all hosts
needed about the same.

Room for repairs had a smaller fault of the same kind. Each node kept back an equal share of the missing copies, so two fullish nodes refused new data
although an empty third could take the whole repair. A node that had lost its disk kept back all of them.

## Options

| Option | Trouble |
|---|---|
| Reservations count only at admission, and any put may use any free block | The simplest. But a host that overbooks, or one that is down with its garbage uncompacted, fills the room of a host that did nothing wrong. On paper |
| Extend the loans: cut a floor for new data too, and record the debt | Needs a rule for who may borrow anyway, and keeps three journalled numbers for each owner. On paper |
| The node decides who may borrow, from how many peers it has lost | Says nothing after a drain, when the pool is whole and merely smaller. On paper |
| **Hold back only floors that guarantee something, and let a host within its reservation use others' as a last resort** | Nodes take the host's word that it is within its reservation |

In a whole pool the reservations fit, so a host that stays within its own harms nobody by using another's floor: its own stays free elsewhere, and the other may use that.
In a pool that has shrunk, the same rule gives the space to whoever needs it first. Garbage counts against the reservation, so a host compacts before it takes from others.

The price of the chosen rule: where all hosts overbook, one of them can fill the pool, and the others have no floor to fall back on. That is what "nothing is refused while space remains" asks for.
A host whose key is stolen can fill others' floors by lying. It could already take all unreserved room and the compaction reserve.

A floor is now never cut. A grant is worked out from the free space when it is asked for, which removed the journalled limit, the debts, the two
procedures that cut credit, and the moves off a node on which a host was above its floor. Spare credit is now shared in proportion to what is asked, not equally. It only guides the choice of nodes, since any put that fits is taken.

One number remains, in memory: how much of the floors has gone to puts of last resort. Without it, either a host could not compact at all in a pool that has shrunk, or it could
take over others' floors by compacting into one reserve after another. We found both on paper, and each has a test.

## Room for repairs

Each node now keeps back a share in proportion to its room, so that all of them begin to refuse together, when the pool as a whole would be short. Two attempts failed first:

1. Comparing a node's present room with what the others said up to half a second ago. In a burst each of two nodes counted on the other, new data took all 234 segments of room, and the repair starved.
   The proportions are now taken at the moment of each greeting.
2. Counting the repairs' half of the reserve as room for them. That left no margin, and two segments stayed single.

## The checker

It now also writes while a pool node stays lost, draws clusters in which one host needs little or does not overbook, and counts an unused reservation as full only to a host that overbooks beside one that does not.
With the old rule planted (`overbooked-floors-lie-idle`), 5,000 seeds passed until hosts were made unequal. Then it was caught within a few hundred.

Our first version of that last excuse was wrong: it took the guarantee out of the raw space, and so charged the whole pool's reserve to the small remainder. It blamed 8 of 4,000 seeds. In those that we read, the free space was about what the other host was guaranteed.

## A registry that goes back

We also looked for ways in which a restored etcd makes a running host delete something, and found none: a host copies its own journal to etcd, never the reverse. But if another host took one VM's name in the meantime,
the copying stopped at that VM for good, and the VMs after it stayed unlisted. It now goes on.
