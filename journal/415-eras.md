# Eras: a restore of etcd is noticed

## The problem

Four wrong answers (N617, N910, N920, N981) and one loss (N610) each had a proof that no fix exists. Every proof compared a run with a restore of etcd to one without, and found the same bytes in both.
That held only because nobody marked a restore, although the supervisor performs it. The proofs also assumed that the cluster must heal without an operator, who is there anyway after a restore.

## The design

- **The mark.** The key `era` has a random `id`, and the id of the last `restore`. A member that resumes from a disk which it cannot confirm notes that in a file, and its proxy answers no node until the key is written. A member that copies its disk takes the note along.
- **The roll call.** Each node's record in etcd names the era in which it last heard the pool. No backup can name a new one. Each publication is followed by a read of the era, and counts as a record only if the two match.
- **A pool node** hears every peer after a restore. Until then etcd is no third record for it. So a drained node that runs again (N910), or a replaced daemon (N842), makes no catalog count without the nodes that know better.
- **A running host** has a majority accept its epoch after a cold start, which closes N920. After a restore it hears every node, waits for their roll calls (or, without a pool, for an order), writes a new catalog and its VMs' records, and notes the restore on its disk.
- **A starting host** that has had no roll call since the restore, and has no rollback marker, hears every node and then waits for an order: `trust-disk`, `trust-catalog` or `discard-pages`. So does a disk that lacks the note, however much later it turns up.

An absent era and an absent roll call match, so an upgrade asks nothing. A new cluster is told from an emptied one by the text that `init` writes into the file `first_start`.
That also closes N844: a host with an empty disk believes `has_pool = false` only in a cluster that was never restored, if `host add` has told etcd that it is new, or on an order.

## Options

| Question | Lost | Chosen |
|---|---|---|
| How the era gets in before any request | An entry appended to etcd's log. `--force-new-cluster` drops uncommitted entries, and two members with equal logs would append different ones under one index | A note and a gate in the proxy |
| When to read the era | Before the swap, or in the same transaction. The first misses a restore in between. The second needs a new request, which a proxy of 0.1.0 refuses | After the swap. It is one more read for each publication, so a write that only etcd records takes three calls instead of two |
| What a cold start asks | The whole pool. After a power cut from which one node does not return, pools of three and four could store no catalog, so no host could start | A majority, and only of hosts |
| Whether the supervisor creates an era that is absent | Yes. An upgrade would then look like a restore | No |
| A disk that comes back after a recovery | Counting the recovery as a change. A start on an empty folder by mistake would then cost the local pages | That disk needs an order |
| A recovery after a restore | **Built and removed:** no order unless two pool nodes had rebooted, drained or been retired since the newest surviving catalog | Always an order |
| What a host's roll call leaves behind | **Built and removed:** the numbers of its commit, catalog and manifest, as floors | It writes everything again |
| An external etcd | Its cluster id, which a restore with the same peers keeps | A command, and a running node that sees the revision fall |

## What failed

An independent attack on the first version found these, each with an announced restore.

- **Counting changed nodes protects catalogs, and not what else only etcd had.** A refused overwrite is noted there while the pool is away. With no pool node changed, the recovery went on by itself, and deleted a page with two copies. No rule can return that page safely, since the catalog that omits it is the same after an overwrite that was saved. So the order says that it may be lost.
  The count had also needed two patches on paper: for an incarnation that was issued again, and for a drained node. Both went with it.
- **A floor on the commit counter assumes that incarnations are not issued again.** Without a pool, a disk of a forgotten incarnation outranked the one that had replaced it, and served its old pages.
- **A floor on the manifest is nothing without a pool.** A removed VM returned if the disk was lost in the 30 s before the host wrote its records again.

The simulator found one needless stop in 440 seeds: a start that met two restores took the same incarnation twice, and took its own first attempt for a rival.
Writing the records again first deadlocked in 31 seeds of 100, because a tombstone waits for etcd to record the counter, which waited for the roll call. So a host now notes the era first, and the restore afterwards.
The first status named a pool node that merely waited for an absent one, beside the advice to retire it.

## What it costs

- After a restore, each host that reboots or loses its disk before its roll call needs an order. After a restore together with a power cut, that is every host.
- While a pool node is away after a restore, no roll call ends. In a pool of up to four, overwrites of pool pages then wait until it is back or retired.
- Members that all reboot on old disks look like a power cut. Nothing shows that, so it is the fault model's second exception, and the runbook restores with `--alone`.

## How it is checked

`lab/sim/run/era_test.cc`, `tests/etcd/era_test.py` and `tests/recovery/restore_test.py`. The simulator no longer holds a restore back until the pool has what only etcd had, and its operator never trusts a harmed disk.
The scripts that assign to the simulated etcd's keys stay as they were: they are now the external etcd whose restore nobody has announced.
N721's lost term needs a restore too, and a recovery then waits for the term's owner whatever was handed over (`ATermThatEveryWitnessHasLostCostsNoStalePage`).
