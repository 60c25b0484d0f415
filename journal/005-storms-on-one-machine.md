# Overload must slow guests, not queue their swap-outs

## The problem

The first `storm` on an idle 32-core VM kept every page right, but refused 1.2 million swap-outs, and the median one
took 9.4 s. In `burst` the slowest took 7.6 s. The same storm at a quarter of the size, on 8 cores, refused none
and stalled 0.3%: so the full one is past what the machine bears, and the question is what the system does then.

Every figure here is one run with memory guests. Those marked * are from a machine shared with other work.

## The storm

| Change | Refused | Swap-out p50 / longest | Stall |
|---|---|---|---|
| As it was (`f8ca3b2`) | 1,204,190 | 9.4 s / 12.3 s | 37.7% |
| Room given in order of asking; patience with slow nodes; daemons at a higher priority (`6517096`) | 47,122 | 3.6 s / 10.9 s | 29.5% |
| A window on each guest's evictions; the index's size cached (`b70a691`)* | 0 | 82 ms / 5.4 s | 27.4% |
| The same on the idle machine (`a454e99`) | 0; 62 outside the measured part | 84 ms / 5.5 s | 27.7% |

- **A slow node was taken for a dead one,** we believe, after 150 ms, so its uploads were sent again to others just as
  busy: the first run wrote far more than it saved. A peer's patience now follows its recent slowness, up to 750 ms.
- **The queue was ours.** 3,000 guests with 128 evictions each are 384,000 in line; at 60,000 a second the last waits
  6 s whatever else is done. Each guest's window now closes, down to 4, while its swap-outs take over 25 ms.
- **Waiting was itself work.** Walking ordered maps was 7% of all CPU. Every look for room added up the index's size VM by VM,
  and every guest walked its evictions 50 times a second.

A wrong guess: that the shared disk was the limit. The storm wrote 570 MB a second, and a like disk takes 2.4 GB a second in
synced writes of 1 MiB. It is CPU: over 80 threads were runnable on 32 cores.

Tried and dropped: looking less often at a prefetch stream whose pace is known, since those looks are some 10% of a
daemon's time in a storm. On the model it left `steady` alone but cost `unseen` 6 to 9% more stall, because slow streams
do turn fast. It was never committed.

## The burst

One shard reached 9,000 swap-outs a second over the run, of 131,000 offered.

| Guess | Change | Result* |
|---|---|---|
| Frames come back one by one, so each page costs a fault | Return them in batches | A third of the faults, and no more throughput |
| Too many evictions in flight | The window | Swap-out p50 from 122 to 20 ms, and no more throughput |
| The mover is slow | Timed its phases. Checking an extent took up to 400 ms, for 0.5 ms of work: it got one slice a turn, against thirty guests' | It now keeps half of a busy loop. p99 from 133 to 63 ms, and 15% more throughput in one run but not in the next |

After that the shard's one thread is simply full, with a flat profile: installing pages 19%, commits 10%, the rest
under 9% each. With `threads = 4` the idle machine ran the same burst at 16% stall in place of 57%. With all the changes, it gave 14% and 48%, and a swap-out p99.9 of 30 and 47 ms.

## Why one thread is still the default

Shards divide a host's DRAM and NVM equally and for good. One VM can then use only its shard's part, and would be refused
during a pool outage while another shard had room. That is a fair price on a host with 30 VMs and 160 GiB, and a poor
surprise on a small one. Shards that borrow extents from each other would remove the choice; we have not built that.
