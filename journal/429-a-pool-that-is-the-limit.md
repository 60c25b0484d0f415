# 429. A scenario in which the pool is the limit

## The problem

The documents said that eight pool nodes carry 400 hosts. That came from the simulator, which models no CPU. On one machine the pool has as many cores as it wants
and a few dozen hosts at most, so no scenario saturated it. `cpu_seconds` hid it too: a pool node does nearly all of its work on one loop, so it is
saturated at little more than one core.

## Options

| Option | Result |
|---|---|
| More hosts | Each real host takes a core or more at the steady load, so the hosts run out of cores first |
| A CPU quota for the pool, by cgroup | Needs root and changes the machine. Throttling also comes in pauses of up to 100 ms, which a busy machine does not have. Not built |
| Moving the pool's threads once they have started | What a throwaway script did. The daemons have by then chosen their numbers of threads, and whether to poll, for all the cores |
| **Affinity, set before each node starts** | Chosen: `pool_cores`. The benchmark takes those cores from itself too, so hosts, guests and etcd inherit the rest |

The report gains `pool_cpu_seconds`, and `busiest_pool_thread`, which is read from `/proc` so that it needs nothing of the daemon.
`workloads/overload.toml` floods a pool of two cores from 36 hosts.

## What it shows

Two runs of `tierswap bench workloads/overload.toml` at 6811bd37, on an idle 32-core AMD EPYC VM. That is 0.1.0 with fixes, and no work on speed. No page was wrong or lost.

| | Run 1 | Run 2 |
|---|---|---|
| Swap-outs refused, with no fault and room in the pool | 234 | 334 |
| Swap-out p99; longest | 12.2 s; 19.2 s | 12.6 s; 19.8 s |
| Longest wait of a guest | 3.0 s | 2.9 s |
| Stall of the flooding guests; the part that is waiting for room | 73%; 71% | 73%; 70% |
| Stall of the bystanders | 0.33% | 0.27% |
| The pool's CPU in 36 s; its busiest thread | 57 s; 22% | 56 s; 24% |

The busiest thread is low here because all the threads of four nodes share two cores.
