# What status and the map show

## Trouble that never cleared

REFUSALS, PAGES_LOST and CORRUPTION were raised by counters that run from a daemon's start, so one refusal was a warning until the
next restart, and a restart pauses guests. WEAR had the opposite fault: against a month of writes, an hour of ping-pong would not show.

- Two samples, taken by `status` itself: it has under 2 s, and would miss nearly everything.
- A command to acknowledge a problem: one more thing to store, and to learn.
- **Chosen:** the node reads its own counters once a minute, and reports their growth over ten (`src/io/growth.h`). Nothing is added
  to a page's path.

The same part gives each guest's stall over the last minute. Before that, `status` could say HEALTHY while every guest crawled, and
listed the first ten VMs by name. Now it warns of STALLING, and fills what is left of 23 lines with the VMs that wait most.

## The VMs of a silent host

They were left out, though they are the ones that suffer. etcd knows them, but listing 12,000 records on every call is a waste, and a
hung host is certain only at the deadline, too late to ask. So `status` lists them if any host has failed, or has not answered at half
time. With 400 hosts, 8 pool nodes and etcd all hanging on one loopback port, it took 1.60 to 1.61 s in three runs, at a load average
of about 130 on 32 cores. With one host paused and 12,000 VM records planted in etcd, it listed them all in 1.55 s (1.67 s as JSON).
If the listing overruns, they are left out as before.

## The map

A 16 GiB VM has four million pages, and a guest's faults wait while the shard's loop counts them. Counts kept for each region would be exact, but
would add work to every move, and heat changes with time alone. So the map looks at 8,192 pages, one drawn from each equal part.
For a 16 GiB VM with its whole page table allocated and 256 MiB stored, that added 1.6 to 1.8 ms of processor time to the shard's threads (two
runs of 20 calls, on the same busy machine). The price is that a few stray pages can be missed.

A grid with one letter for each cell would show only a cell's commonest tier, and DRAM is seldom that. A strip for each tier shows
the mixture, and needs no colour.
