# What separate machines showed: an overloaded pool

[docs/scale.md](689-figures-before-the-fixes.md#on-separate-machines) has the machines and the results. This is about the run that went badly.

## The problem

We first gave the storm's 100 hosts eight *one-core* virtual machines as their pool. A profile of one showed no idle time, 36% in the daemon and 45% in
the tunnel that carried its traffic. So the pool was too small, and guests had to stall. That made it a test of overload, which we failed twice.

**Asking twice.** A read went to the second holder after 3 ms, and to all eight nodes after 3 ms more. Once answers took longer than that, each read cost eight.
Three minutes after the run's end, a quarter of the hosts had still not read their pages back. The wait now follows the answers' mean and spread, from 3 ms to 1 s (`6ed4d5b`).

**Queueing for room.** A guest whose victims made no progress chose more, up to 256, in case others could leave sooner. When all waited for room, thirty guests made a
queue of thousands before an exit that took some 600 pages a second, and the hold of 10 s ran out. Each slow swap-out now allows one victim fewer, down
to four, and more are tried only after a second with no progress (`a675f4e`).

| `storm.toml`, memory guests, one run each | At first | Patient reads | And fewer victims |
|---|---|---|---|
| Stall at the peak, from the parts' progress lines | 69-80% | 62-67% | 62-67% |
| Reading every page back | over 178 s | 68 s | 59 s |
| Swap-out p50 / max | no report | 2.18 s / 10.04 s | 87 ms / 4.62 s |
| Longest wait in a guest | no report | 7.60 s | 1.20 s |
| Refused while measured / in the last check | no report | 40,458 / 219,480 | 0 / 5,402 |
| Demoted, both copies | no report | 8.12 GB | 8.14 GB |

The last column also has room given to VMs in turn, which came in meanwhile; we did not separate the two. Nothing was wrong or lost in either report.

## A wrong guess

We expected patient reads to end the stall. They shortened the reading back, and little else: the pool's cores were the limit, and with four
cores a node the same storm stalled 0.12%.

## Left as it is

With enough pool, the tail of memory guests' swap-outs still misses our aim of 50 ms: p99 was 562 ms. It was 447 ms with only four hosts, so size is not the cause. The pool's and the hosts' disks show one burst
some ten seconds after the peak, of about 160 pages a guest. We believe, and did not prove, that every guest prefetches one region at the same instant, since all replay one trace in step,
and that a host's one core then has 5,000 pages to save. NBD guests, whose regions nobody prefetches, had a p99 of 6.7 ms. Choosing those victims later would improve the figure and nothing else.

In the NBD run nine guests, all on one host, waited about a second (1.24 s at most) for reads from the pool. We do not know why. Some links between machines were faulty at about that time, but the new patience, which may reach 1 s, is a suspect too.
