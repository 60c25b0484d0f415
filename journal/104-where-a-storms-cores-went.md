# Where a storm's cores went

## The problem

`storm.toml` wanted more than 32 cores ([005](005-storms-on-one-machine.md)). To try things we ran a quarter of it, 25 hosts and 2 pool nodes, on an 8-core VM, and profiled
the whole machine. Each figure is one run; the machine drifts by a fifth or so. The runs marked * lost one core to other work.

## What the profile said

| Share of the machine | Before any swap-out* | At the peak, after the first cure |
|---|---|---|
| Hosts' loops | **52%**, pool nodes included | 43%, and flat: cryptography 4, choosing extents about 3, the allocator 2 |
| Hosts' other threads: snapshots, holes, syncs | | 16% |
| Pool nodes | | 14%, from two threads |
| Guests: waking, filling, checking | 17% | 14% |
| etcd | 2 to 8% | 3% |
| `bench` asking every node for its status | | about 3%, nearly all TLS handshakes |

Half of the machine was gone before a page had left. Each guest writes a page every 20 ms, and its pager looked at the prefetch stream some 300 times a second, waking the daemon for most.
Starting processes, page tables and idle timers, which we had suspected, hardly showed.

## What we tried

| Memory guests | Stall | Swap-out p99 / p99.9, ms | Grant p99, ms |
|---|---|---|---|
| As it was* | 16.1% | 1,410 / 1,880 | 94 |
| A stream that has long been calm is looked at less (`5aa1bcd`) | 1.27% | 613 / 866 | 37 |
| Status over kept connections, fewer extents judged, rivals for late uploads (`4a976b5`) | 0.34% | 307 / 579 | 251 |
| A limit on the shard's victims (as in `82bcab2`) | 0.35% | 92 / 410 | 224 |
| Pool nodes above hosts in the scheduler (as in `866e317`) | 0.21% | 75 / 168 | 65 |
| Several TLS records a system call (`7fa9b13`) | 0.32% | 89 / 259 | 46 |

**Looking less** had been dropped once, because slow streams turn fast. It went by the stream's pace then. Now a stream rests for a 32nd of the time since it last
hurried, so it must earn its rest, and one miss ends it. On the model a storm takes 26 times fewer looks and `steady` 3.6 times fewer; stall went from 0.223% to 0.222% in
`steady`, and from 0.086% to 0.089% in `unseen`. The model charges nothing for a look.

**The limit on victims.** [056](056-an-overloaded-pool.md) guessed that the tail came from every guest prefetching a region at once. Each guest's window closed only after slow swap-outs, so thirty open ones
made a queue of 1,900. Now the shard admits what it has lately saved in 12 ms, and a guest that is down to its last frames goes regardless. A page that is chosen later stays its guest's for longer, so this is no
trick on the figure. On the finished code, with the limit and without, the p99.9 was 325 and 866 ms, and stall 0.32% and 0.41%.

At first a guest's own victims counted against it, and one host of `steady` stalled 0.570% and 0.576%, against 0.540% and 0.553% with no limit. Now only its neighbours' do (`3ab1ce6`). That gave
1.52% and 0.93% against 1.15% and 1.07%, on a machine that had turned too noisy to tell.

With one host and its guests confined to one core, as on the separate machines, all the changes together took the p99.9 from 168 to 17 ms, and stall from 0.067% to 0.051%.

**TLS.** The table shows no gain beyond the drift. The pool nodes' share at the same load went from 11.6% to 9.6%, with the wider checksums of `b576e32`. A pool node is still one thread.

| NBD guests | Stall | Swap-out p50 / p99.9, ms |
|---|---|---|
| As it was | 12.5% | 1,000 / 1,540 |
| The third row above, and small commits 5 ms apart | 5.7% | 631 / 1,220 |
| Instead, guests that reclaim 17 pages at a time | 0.25% | 52 / 325 |
| Batches of random size, and everything above | 0.15% | 6 / 69 |
| **The guests as they were**, with the NVM's writer thread and cheaper floods besides (`6ac2554`) | 0.22% | 9 / 205 |
| And commits 5 ms apart while cores are short, and room for 8 of a VM's writes in a turn | 0.21% | 9 / 316 |

A kernel does reclaim in batches, and they also took `steady` from 5.8% to 3.4% on this machine. But they change the workload and not the service, and would flatter every comparison with
an earlier figure. They are in `f33e129`, and were removed in `6ac2554`. The last row gained nothing, and was not kept.

The whole storm, on 32 slower cores, still wants more than it has: [docs/scale.md](689-figures-before-the-fixes.md#on-one-machine).

## Wrong guesses

- That the pool's disk held up the mover. A put took 60 ms while the commit in it took 1.4: the pool node's thread was waiting for a core, among 25 hosts of its own weight.
- Equal batches made the NBD guests' median 52 ms with a quarter of the machine idle. All guests replay one trace in step, so all wrote their batch at the same instant.
- Our first `storm-hard.toml` stored more than the pool holds, and its final check never ended.
