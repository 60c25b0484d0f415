# The ledger under 60,000 seeds

The ledger was to run only after 60,000 fresh seeds of `tierswap sim --mixed`. A seed costs 0.6 s of one core. Its profile is flat, with no function above 5%, so we did not try to make it cheaper.

## What ran

Seeds 100001 to 143500 and a few thousand low ones came first, and shaped both the code and the checks. These 60,900 came after them. Their builds had none of the other changes that were merged meanwhile.

| Seeds | Commit | Failures |
|---|---|---|
| 143501 to 156900 | 432e7dad | 152947, 154146 |
| 156901 to 166700 | A draft of 8299712d, whose operator also gave an order after a bad block | |
| 166701 to 178600 | f58aa25b | 174988, 176941 |
| 178601 to 204400 | f58aa25b with the change of 5e6a1102 | 191047 |

The first four pass after their mends. In 191047, a host loses power 24 ms after a paged guest's swap-out, before the seal, and then cannot read a sector of that commit. The journal drops it as torn, and the checker finds zeros.
The guest died with the power, and its successor was freeing its pages. But only the front ends kept the older pages of that commit from being read: the shard itself gave one to a script.

| Option | Outcome |
|---|---|
| A second sync for each swap-out | It alone can tell that damage from a tear. It would slow every eviction, to keep pages that have no owner any more |
| Keep the memory guests' part of a torn commit, or mark their pages lost | The mark must outlast a start that is itself torn, and a commit whose frames are bad names no pages. Not built |
| Answer no read of a former guest's pages until a guest is accepted | Chosen. It needs no state on the disk. A claim proves that the disk has all of that guest's swap-outs, and any other guest is accepted only once the VM is empty |

## 60,000 more, on one build

Seeds 300001 to 360000 ran with `--mixed` on 4c12ab35, in batches of 2,500. None gave a wrong answer or lost a page. Together they reached every rare path, but some only once, so a run of 10,000 may still fail its check of coverage. Five failed, and are open:

| Seed | Complaint | What is known |
|---|---|---|
| 301411 | Second copies wait for room | W2: an idle host that may be on the wrong disk keeps the dead segments that old pool disks have brought back |
| 344363, 347218 | Dead segments stay after the last VM is removed | Each follows an old pool disk, a restore of etcd and an order. The cause was not found |
| 329856 | A moved host waits for a pool node | That node's removal had been refused, beside a restore. The cause was not found |
| 331671 | A backed host is refused beside one that overbooks | A node was replaced beside a restore, so the two mends below do not cover every case |

Seed 228229, on an earlier build, ended with a host that waited for an order after it and two pool nodes had lost their disks in turn. That was not explained either.

## What they found in the product

| Seeds | Bug | Mend |
|---|---|---|
| 989, 1054, 1670 | A start did not wait for the lease of a machine that etcd and two pool disks had forgotten | Rule 12 |
| 134660 | A recovery went on without a pool node that nobody listed, and took a wrong secret | Only a manifest excuses a gap in the nodes' numbers |
| 110398 | Garbage stayed on a pool node that had moved, and writes were refused. We suspect an inventory that waited at its former address, and have no scripted test | Such calls are abandoned |
| 174988 | A host that overbooks was refused until an idle neighbour had heard of a new node | A fully reserved pool is polled as a full one is |
| Plain 2529 | After a recovery without a majority, an old disk was offered `trust-disk` at the cost of unanswered writes only. It could have given stale pages | The order states that risk |
| 122260, 123649, 132908 | A host that overbooks fills another's reserved room, while a node is replaced and etcd restored | Neither cause needs a restore. A new node kept no room for a host that was down, and now asks its peers. And the room that was set aside for a drain overlapped the unused reservations, and counted one copy of a segment that needed two |
| 70004495, before the ledger | A drain waited with 76 KiB left, while every other node held 98% or more of what it may grant | None: that pool is full. The simulated operator now removes VMs from 97% on, as listed below |

## Every allowance that was widened

Each had an independent review. None excuses a stale page.

| The simulator now allows | Seeds |
|---|---|
| An order after two lost witnesses, and after a cold start or with an external etcd beside a lost host disk | By design |
| An order for pool disks that were lost in earlier rounds, beside a backup of an abandoned history | 645, 2123, 214952 |
| The loss of a page that a duplicate daemon is changing, with the disk of a successor that has not served | 928 |
| The loss of a page whose promotion began under a second ago, with the host's disk | 132039 |
| After an order beside two harmed pool disks: lost pages and missing VMs with `trust-catalog` too, old quotas, and a VM whose removal got no answer | 107827, 114780, 2350 |
| One stop on the fence of any start that was cut short, once etcd has been restored | Plain 378, 128228, 138263 |
| A stop of a node that is being retired, after a restore | 112627, 120632, 135500 |
| A second `--take-over`, once etcd and two pool disks may have forgotten a move | 102908, 154146 |
| Up to 34 s more for healing, while a host waits for a lease | 110721, 113906 |
| The operator's help: retiring a drained node that nobody remembers as drained, replacing a resting guest that has swapped out to another disk, and removing VMs once nodes hold 97% of what they may grant | 108324, 127229, 134253 |

Two complaints of lost data were the checker's own. It followed catalogs in the order of sending (104681), and mixed up the call ids of two connections (176941).
We first blamed 152947 on a bad block in a record log, and wrote an allowance that made it pass. But that node had never restarted. The cluster had passed for healed while a root named a retired witness, and that check is now stricter.

## Speed

These are alternating runs of `bench fleet --guests nbd --hosts 64 --pool-nodes 4 --seconds 6 --warmup 3`, on a quiet AMD VM of 32 cores. The emulated hosts were short of cores in all of them.

| | Before the ledger, three runs | The ledger, two runs |
|---|---|---|
| Cores of each pool node | 1.8 to 2.1 | 1.5 to 1.6 |
| Its busiest thread | 45 to 55% | 19 to 22% |
| Cores of etcd | 2.7 to 3.5 | 1.3 |
| Cores of the hosts | 13 to 17 | 18 |
| Local writes done within a second | 47 to 56% | 44 to 61% |

So the pool and etcd have less to do, and writes are not shown to be faster. The ledger's third run, and all with 200 hosts, outlasted our limit of 32 s. The rates of durable writes were not measured.
