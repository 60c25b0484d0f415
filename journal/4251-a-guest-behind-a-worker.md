# 4251. A woken guest behind a worker

This is open. All figures are from `kestrel-gaps` on the steady drive, from processes on 22 cores of a shared virtual machine, one run each.

## The problem

Once [the drive's queue is short](4250-what-the-drive-is-given-at-once.md), 0.2 to 0.5% of the bystanders' waits take over 1 ms, and their p99 is 0.4 to 0.7 ms. But most of their waits are minor faults. **Of faults that read local NVM, the p99 is 1.1 to 3.0 ms,** although the read's own is 0.3 to 0.6.

| The main step of a wait over 1 ms | Run 1 | Run 2 |
|---|---|---|
| The page is in place, and the guest waits for its core | 50 | 47 |
| Reading the pool | 10 | 4 |
| Waking the fault thread, or moving it | 6 | 2 |
| A prefetch in flight | 3 | 4 |
| Reading local NVM | 3 | 2 |
| A frame, or the loop | 0 | 0 |

The first kind lasts 1 to 6 ms. In a trace of the scheduler, one of the host's workers had the core in 31 of 55 such waits, another thread of the cluster or the benchmark in 13, and another guest in 7. Over nine cores were idle on average. The likely order of events is that the fault thread preempts a worker and binds the guest to that core ([260](260-a-thread-for-each-guest.md)), and that the worker, at nice -10, then runs out its slice.

## What was tried

[The patch](4251-no-binding-beside-a-worker.patch) binds no guest to a core on which a worker has begun a job, so that Linux may choose an idle one. It was on and off in turn, every 200 ms of one storm.

| | Faults from local NVM | Their p99, ms | Waits over 1 ms for the core |
|---|---|---|---|
| Off | 1,442 | 3.0 | 34 |
| On | 1,863 | 2.9 | 42 |

It gained nothing, and I did not find out why. A job may have moved since it began, or Linux may wake an unbound guest on the same core. Other tenants also took this machine's processors in that period.

A longer slice for workers would let a woken guest preempt them, on Linux 6.12 and later. That was not tried. Workers would then wait behind guests on a full host, which is what the nice value is there to prevent.
