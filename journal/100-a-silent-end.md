# A daemon that ended in silence

## What was seen

Once, on a busy machine, a test that pauses a host daemon found it gone, with no reason given. The cluster's folder was deleted with the
test. **We have not found what happened that time.** We did find a way in which a paused daemon dies in silence, and closed it.

| Suspect | What we found |
|---|---|
| A system call or `io_uring` request that fails after SIGCONT | 9,631 pauses of up to 50 ms under a writing guest: no failure. It would also have logged |
| A crash when many timers expire at once | 776 pauses of up to 8 s under the address sanitizer, with a guest and `status` running: none |
| The test itself, six at a time on one core | 240 runs, no failure |
| The signal for a parent's death, which follows the thread that forked | `up` forks from its main thread |
| The watchdog | It is fed only under systemd |
| The OOM killer | The machine's kernel log has no such kill |
| A crash of another kind | That log has three faults in the allocator within three minutes, in some build under development. We cannot tie them to this test |
| **A hang-up for an orphaned job** | Reproduced at every try |

When the shell that started a background job exits, and any process of the job is paused, the kernel sends SIGHUP to all of them. `up`
and its nodes were one job, so pausing a node at the wrong moment ended the whole cluster without a word. So it did for a daemon
started by a script. A test runner in the same job would have died too, which is why we do not claim that this was the case seen.

## What changed

- Daemons ignore SIGHUP. Each node of a local cluster is a process group of its own, so that `up` has no paused member. A session
  of its own would do too, but Linux may share the processor by session, and that would move the benchmarks.
- A daemon that a signal ends first logs the signal and who sent it, and its stack if it crashed.
- Nothing can log its own SIGKILL, so `up` and `bench` add that line to the node's log, and say when they were the sender.
- A test that finds a node gone prints the logs.

Still silent: the nodes of an `up` or `bench` that is itself killed. They die with it, by SIGKILL, since a paused one would ignore anything else.
