# A machine that was replaced does not recover

## The problem

An outside check of a895e45 moved a host to another machine, as the runbook said, and wrote 1,024 pages there. It then booted the first machine for three seconds.
That machine found its disk to be old, and did what any host with an old disk does: it took a new incarnation, and fenced the pool. The live daemon halted,
and at its next start its own disk was the old one. It gave up all 1,024 pages, on a disk that was intact and current.

A recovery is right when the newer disk is gone, and wrong when that disk is in another machine. The commit counter alone cannot tell the two apart.

## The options

| Option | Trouble |
|---|---|
| Ask the other daemon, and give way if it answers (on paper) | A replacement that is rebooting does not answer, and would still lose its pages |
| Let every old disk wait for an operator (on paper) | A disk that goes back on its own machine must heal without one |
| A random id in the superblock (on paper) | It goes back with a restored disk, and is gone from an emptied one |
| A random id in a file beside the config (on paper) | The runbook has the operator copy that folder to the new machine |
| The host's address (on paper) | A replacement usually takes over the address |
| **A hash of `/etc/machine-id`, the host name and the runtime folder's path, kept with the commit counter. Chosen** | If one of the three changes and the disk goes back before the next start, an operator is needed |

The host name separates machines that were cloned from one image. The runtime folder holds the daemon's lock, so two daemons with the same id can never run together.

## The rule

A host that is about to take an incarnation knows the furthest counter that its disk is said to have reached. If another machine reached that counter, it goes on only
with a blank disk, and only if it has never run this host. Otherwise it halts, and names `--take-over`. The check is part of the compare-and-swap that issues
the incarnation, and the same swap records the new machine, so of two machines that start together only one recovers.

The counter carries the id wherever it goes, so the pool nodes keep it and copy it with no new code. That matters when etcd is restored from a backup from before the move:
systemd starts the old daemon again every 200 ms, and it would reach the restored etcd before the replacement had corrected it.
The pool hears of a new machine up to 750 ms after it serves, and the list of former machines is only in etcd. A repaired machine with a new disk is also stopped by its mount note.

## Wrong guesses

- We first meant to refuse as soon as any node named another machine. But one pool node's counter can be stale, and would make the replacement refuse its own rollback.
  The decision now waits for the evidence that a recovery needs anyway.
- The first rule let every blank disk through, since a replacement has one. So does a machine whose repair was a new disk. That is why etcd lists the former machines.
- We expected no simulated run to meet the rule. Seed 165 started a host on a new machine, on a copy of its disk that then went back. That is refused, since it could as well be
  the disk of an earlier machine. The simulated operator now gives `--take-over` until a moved host has served, and any refusal is still a failure.
- In seed 600 a host was retired during its start, and was told to use `--take-over`. A retirement is now looked for first.
- Fencing was not the only harm. The old daemon also wrote its address to etcd before its disk was checked. It now does so only while the disk's record names its machine.

Pool nodes need no such rule. One whose disk is old keeps every copy that it has.
