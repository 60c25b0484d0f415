# The audit and the review's scripts after the fixes

## The audit

It ran whole on 016bcb92, with 14 scenarios at a time where 8 is the default, on one disk. Compilers shared the machine during the last scenarios. 106 scenarios passed, and 7 failed. None had a wrong read or lost a page that it had to keep.

| Scenario | Why it failed |
|---|---|
| `uneven_hosts` | A bug, [N942](bugs/942-n942-a-restarted-host-keeps-its-neighbour-out.md). It is open, so the scenario is now an expected failure, and the audit ends with 77 when it shows |
| `queued_write` | Its set-up gave its pages a second to reach the pool, and some were still local. It now waits for them, and still fails without the fix that it guards |
| `refused_without_the_pool`, `lost_memory` | The last pages of an idle VM had not reached the pool after 120 s. In the first, 1,022 of 1,024 had |
| `changed_limit` | A guest shrank steadily, but not within 20 s |
| `small_gaps`, `full_hosts_lose_disks` | A pass over every page took more than 120 s |

The last five ran out of time while the disk or the cores were saturated. Their limits are from before [writes became slower](690-what-the-fixes-cost.md), and were not changed. That load is the cause was inferred, and not shown.

A second run, beside the whole of `make test`, was stopped after ten minutes at a load of 150. Nine scenarios had passed, and four had failed with timeouts that were not traced.

A third ran on 19051c8f, with 10 scenarios at a time and their folders in memory, and all 114 passed. N942 happened not to show in it.

## The review's scripts

On the code of 3185f596, 80 of 88 pass.

- C3's fails as written, since its remedy is a step in the runbook.
- Those of W7, W12, S3 (`host_key_poisons_pool.py`), L13 (`barred`), L16 and C2 (`mending_stops_pool_node.py`) fit no longer, as their pages say.
- W5's broke off with a pool node down, as [it has before](bugs/505-w5-a-pool-disk-that-is-a-moment-old.md). It had seen no stale page.

## Fresh seeds

Of 6,993 seeds on c6b23f03, one failed. That was the checker's own fault, [N982](bugs/982-n982-two-replaced-daemons-take-both-copies.md).
Of 23,000 on 19051c8f, two failed, both with the crash [N997](bugs/997-n997-a-segment-vanishes-under-the-compactor.md).
