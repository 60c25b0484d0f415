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
