# Catalogs are repaired like segments, and a recovery in doubt waits for an operator

## The problem

An outside check lost three disks in turn, and let repair finish after each: pool/0, the host, pool/1. All 6,684 pool pages had a copy throughout, and
so had the newest catalog. The recovery returned none of them, and then deleted them.

pool/0 stayed away until pool/1 had been emptied too. When the two met, neither had heard the other since losing its disk. A catalog may be on any two nodes, so a newer one might
have been on just those. The host took that doubt for a loss. [022](022-catching-up.md) had left catalogs out of repair on purpose, since "a third copy never changes what a recovery may
conclude". That was true of the rules as they stood, and those were the mistake.

## What would prove that no newer catalog was on those two

All were worked out on paper, and only the last was built.

| Option | Trouble |
|---|---|
| The host records its catalog's number in etcd every second | It proves nothing about the last second, so it would trade a loss for stale pages |
| Each catalog names the nodes that its successors will avoid | It does not help if the host dies first, and an unacknowledged catalog could promise what the next epoch does not keep |
| Catalogs go to a majority | Overwrites of pool pages would stop with half of the nodes still up |
| A node stops pairing with an absent partner until that one has a new *incarnation* | An incarnation cannot be raised safely in a running process: a crash between etcd and the disk looks like a second daemon |
| **The same, with a counter of its own, the *term*. Chosen** | See the cost below |

When a partner has been absent for `repair_after`, or is retired, a node bars the partner's terms so far, copies its catalogs to a third node, and records that in etcd.
If it loses its disk later, the record tells it that it need not hear that partner. A partner that returns takes a higher term in etcd, and pairs again.
`src/manager/pairings.h` has the invariant, and `src/host/catalog_proof.h` the host's side of the argument.

## What it costs

A node that was absent for over ten seconds needs etcd before it shares catalogs again. Suppose that etcd goes down during its absence, and that it then returns and is one of just
two nodes in reach. Overwrites of pool pages are then refused until etcd or a third node is back. We see no way around that: the proof is the *absence* of a record of its return, and with only those two
nodes up there is nowhere to put such a record that would outlast both.

## When there is no proof

If two pool disks and the host's are lost at once, the host used to give up its pool pages by itself. Now it waits and deletes nothing. `tierswap status` names
`tierswap host discard-pages`, which says how much would be lost, and acts only with `--force`. The same holds for a segment whose list of pages cannot be read from any copy.
A review found a third case: a recovery skipped the pages of VMs that etcd did not list, and so deleted them after etcd had been restored from an old backup. It now waits there too. To tell such a VM from one that was
removed while the pool was away, a removal leaves a tombstone in etcd until the next catalog (longer since [N981](bugs/981-n981-a-swept-tombstone.md)). Putting the VMs' records into the catalog instead would have brought removed VMs back.
We offer no command to accept the newest surviving catalog, since that could hand a guest old memory without an error.

## How it is checked

One seed in seven of the simulator loses a host's disk and two pool disks in turn, in a random order, and expects every pool page back. Its operator discards pages only if two pool disks were harmed at once.
Two planted bugs, one that skips the copying and one that skips the record, are both caught.
