# A second hunt, by a reader who wrote none of it

All figures are from simulation. We ran seeds, read the host, journal and manager for what no seed reaches, and forced each suspicion with a script.

## An etcd that goes back in time

The runbook's way out of a lost quorum restores an old registry, and no seed does that. Both of these failed in `src/sim/forgetful_registry_test.cc` before their remedy (8bc7d78).

**A stale page.** Two pool nodes join, take the catalog, and go down. etcd is restored from before they joined, and the host loses its disk. It heard "all" three
nodes that etcd listed, took their old catalog, and returned a page that had been overwritten. We could have had nodes write each other's records back, but
a recovery would race that. Now each node names its peers in its answer to the fence, and one that the registry lacks counts as silent.

**Lost pages.** A host that had never restarted loses its disk while etcd is emptied. It got its first epoch again, the pool acknowledged its catalogs as repeats and kept none, and
the next loss of its disk took every pool page. An incarnation now counts its boots from a random point, so of two runs one always outranks the other.

## A guest that hung after a pause

One of 16,000 seeds on b70a691. A swap-out that spanned a jump of the clock made the *typical* swap-out 20 hours, and saved victims wait that long for company.
A stopped daemon would do the same on a smaller scale. A swap-out now counts as a second at most (ebd5082).

## Drains in a full pool

Ordinary seeds seldom reserve the whole pool. So a scratch build admitted VMs until refusal, filled them with dense pages, and mostly drained. 8 of its first 8,000 seeds failed.

| What happened | Remedy |
|---|---|
| Once every node had given less floor than was asked, the host asked each for a whole copy, for good. That took all free room, and a drain stuck with the nodes 60% used | Ask for the lowest level that adds up (670741f) |
| A VM was admitted just after a drain began, and took the room to which another host had yet to move its floor. This overlap had been left out of the simulator | Keep that room back (670741f); the overlap is in again (3489acb) |
| No haul fitted the reserve, with a quarter of the pool garbage. Compacting a leaver's segments borrows room and repays none | Count only what is freed on nodes that stay (b413c75) |
| The same again, after that remedy: compactions borrowed on one node and freed on another, and new data took what they freed | No new data while a quarter of the reserves is owed (5849b70) |

`src/sim/reservation_test.cc` fails without the first two. The last two causes are inferred from the logs of two seeds, and the rate is too low to prove much: 2 of 4,000 such seeds still fail on 823d9c7.

- In one, a host had stored more than its floor while the pool had an extra node, and the drain then found no room. It could take pages back into its half-empty NVM.
  We decided against that, on paper: an idle page would go from two copies to one. The limit is in docs/promises.md, and the checker still complains of it.
- In the other, compaction was under way, but a first fill outran it and a write waited over 3 s. A quarter of such a tiny pool is padding at first.

## The failure that was left open

Seed 85622 on 9af9c8c was neither of these, and not what we had guessed. The compactor never ran: the drain's copies filled the nodes unseen, and the host's figures
still showed room. Asking for credit once more, and nothing else, made that seed pass on that commit. Hosts have done so every ten seconds since 0490ddc, for another reason.

## Found by reading, and not forced

A catalog must fit a message, which is about 700 GiB of segments. Beyond that no catalog would be accepted, and no pool page could change. Admission now stops at 320 GiB in the pool for a shard (38ba3a9).

We found nothing in the widths of `Place`, in the witness, in lending to a memory guest, or between shards. Raising `threads` on existing files is refused, and can be undone. Lowering it on
an *empty* folder is not noticed, and leaves the missing shards' VMs unserved; docs/deployment.md says so.
