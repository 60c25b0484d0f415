# 471 Where a durable write waits

## The problem

A swap disk's writes were to become three times as fast as in 0.1.0. With one sync for each commit they are 1.3 times as fast.
These are three alternating runs of `tests/measurements/write_rows.py`, on processes, on a quiet AMD VM whose one disk all nodes share.

| Writes a second | Depth 1 | Depth 32 | Pool pages, depth 1 | Depth 32 |
|---|---|---|---|---|
| 0.1.0 | 513 to 591 | 9,400 to 10,000 | 200 to 210 | 3,100 to 3,200 |
| One sync | 690 to 717 | 11,600 to 12,600 | 261 to 277 | 4,100 to 4,200 |
| qemu-nbd, `directsync` | 3,100 to 3,200 | 8,800 to 9,900 | | |
| nbdkit, with FUA | 4,100 to 4,200 | 21,600 to 23,100 | | |

Filling through to the pool went from 188 MiB/s to between 196 and 215. `steady --guests nbd` stalled 3.2% in one run, as before. Reads are 96% of that, so no change to writes can halve it.

## Where the time goes

We guessed that syncs were nearly all of it. But a write passes between threads about ten times, and on a busy VM each wake-up took 50 to 150 µs. With no disk at all, a write there took 440 to 500 µs.
nbdkit's write takes 240 µs, so two syncs in series leave under 200 µs of the aim's 650 for everything else.

A commit is also five or six scattered writes, three of them superblocks. With three writers at once, a sync of two blocks took 297 µs and one of six 423. Direct I/O was no faster.
At depth 32, signing, sending and receiving counters take over half of the time of the host's loop.

## Options

Each is added to one sync. They were switches in one build, and none was kept.

| Option | Depth 1 | Depth 32 | Verdict |
|---|---|---|---|
| No superblock with a commit | 703 to 787 | 12,400 to 13,100 | An upper bound for writing it less often. Too little for a weaker check of an overwritten disk |
| The host's threads poll during a write | 802 to 843 | 12,600 to 14,000 | It spins two cores for writes that guests seldom wait for |
| The VM's thread encrypts incompressible pages itself | 657 to 744 | 11,600 to 12,500 | No gain |
| All three, and pool nodes poll too | 920 to 1,059 | 16,700 to 18,000 | Still under twice 0.1.0 |

After 20 ms of rest, a write first has each pool node sync an empty commit. With a ping in its place, and one sync, such a write took 2.5 to 2.6 ms, against 3.9 to 4.5 in 0.1.0. The ping was not timed by itself.
It made a simulated test of overload finish 921 writes where 950 are required. We did not find out why, so it was left out.

What remains is to remove hand-overs: a witness that receives, syncs and answers on one thread, and no signature for each commit.
[Journal 461](461-writes-under-the-ledger.md) goes on from there.
