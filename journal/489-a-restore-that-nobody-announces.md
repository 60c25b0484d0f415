# A restore of etcd that nobody announces

## The problem

[The ledger](475-one-ledger-for-each-host.md) believed any root of the present era. Nine scripted tests put etcd back without beginning an era, beside a lost or old host disk. Each read a stale page, where the former protocol had given right answers.
They had been changed to announce the restore, and an independent review refused that.

They fail in three ways:

1. The root names an old set, or hides that etcd stood in for a witness. Two nodes that lag vouch, and the node with the newest catalog is silent.
2. Both nodes with the newest catalog have lost it, and etcd has forgotten its floor.
3. Only etcd ever had the write.

## Options

| Option | Outcome |
|---|---|
| Pool nodes copy each root | It mends the third way. The first stays, since the nodes that lag were down when the root was written |
| Every recovery hears every node, and needs an order if two do not vouch | It mends the first two. Built for any etcd, it failed over 30 scripted tests, most of them of availability: a lost drive then waits for any node that is down |
| The same, only with an external etcd | Our first choice. An independent review asked for the same scripts with a cold start, which is all that a supervisor sees if its disks are put back by hand |
| Also after a cold start, if a witness is lost or a head names a later set | One script still read a stale page. Two old pool disks and an old etcd look exactly like a general power cut |
| **With an external etcd, or after any cold start; and nodes remember the roots' heads** | Chosen: rules 13 and 14. All nine pass with their former faults and checks, and eight of them also with a supervisor's era |

The heads stay in memory, so they need no format, no room and no repair. A node cannot check them, so its host ignores a forged one.
In the model, each half of rule 13 is needed, and together they hold with three faulty nodes. We first counted silent nodes as unsure, and Spin showed that hearing every node was then redundant. It stays, since a wait is better than an order.

An independent attack then found the first way again, with an old disk that two lagging witnesses of four called current. The model had missed it because we had searched this case with empty disks only.
So with an external etcd, every start now hears its whole set. A majority, as before the ledger, would still miss a write that one witness and etcd had.

## Which order to name

After a restore, nothing can show that etcd did not hold the only record of a drop. We looked for such a proof: the nodes' last reading of etcd, or a delay before the answer. Each leaves a window.
Making a drop wait for two nodes would leave writes unanswered when the pool fails, which is what the root's drops are there to prevent.

So a host with a swap disk names `discard-pages` first, and `trust-catalog` states this risk. A host with only paged guests names `trust-catalog` first, since they check versions.
The simulated operator now follows that advice without knowing anything else. It uses hidden knowledge only to trust a catalog against the advice, which checks that the stated risk is the only one.

## Two holes in the timeline

Restoring the tests of `OldDiskOnABranch` found them. Both need a rollback marker that goes back.

- A restart raises the epoch by a random step. If the old disk drew the lower one and passed the lost commit, the other history's head looked like its own past. A head from a run that the disk never made, and that has not got further, now exposes it.
  Our first rule took any such run for a fork, and demanded an order for each ordinary old copy: 4 seeds in 4,000.
- A recovery's heads replaced the only one that named the lost change's run. They now pass it on.

## What it costs

- A host that loses its drive in a general power cut needs `trust-catalog`. Its guests are gone by then.
- With an external etcd, a host that has lost its drive waits for every pool node, or for its retirement. One that has rebooted waits for all its witnesses.
- Each pool node lists the hosts' records once a second, as it did before the ledger.
- Still open, as the second exception of the fault model: only etcd has a write, it goes back unannounced, and no pool node has read the root and run since.
