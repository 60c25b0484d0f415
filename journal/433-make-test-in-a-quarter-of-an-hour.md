# 433. `make test` in a quarter of an hour

## The problem

`make test` took half an hour or more on 32 cores. It made three builds, and then ran three stages, each after the other. The first stage ran eight classes of
process tests at a time, and those mostly wait.

## Where the time goes

One run from a clean clone, with an empty ccache, at ec4d2a92. The machine was four to six times overloaded by other work, so only CPU seconds mean anything.

| Part | CPU seconds |
|---|---|
| Plain build (from an earlier build's log) | about 2,800 |
| Builds with AddressSanitizer, with ThreadSanitizer, and of the last release | 4,068; 1,391; 995 |
| Tests of processes | 4,995 |
| Unit tests, plain | 505 |
| Unit tests, sanitized | 3,396, and 637 for `FullPoolThatCrawls`, which was stopped unfinished |
| clang-tidy | 2,170 |
| 1,000 seeds, and 24 sanitized | 586; 106 |

That is 21,700 s in all, or 11 minutes of 32 cores. So the work fits, if no core idles and no job is long.

## Options

| Option | Result |
|---|---|
| A job for each test, not each class; one for every two cores | Kept. All 613 tests but the planted bugs and the two of data races passed so, 14 at a time, at a load of 50 to 130 |
| The further builds, the unit tests, the seeds and clang-tidy beside those tests, at a lower priority | Kept. The rule had been that clusters never share with compilers. The priority now protects them |
| The planted bugs in `make test-all` | Kept. Each needs a compile, a link and a search on all cores |
| Starting the longest sanitized suites first | Committed, then removed. One of them needs over 600 s, after two builds of about 300 s together |
| Those eight suites sanitized only in `make test-all` | Kept. It saves about 1,700 s, and the longest sanitized suite that is left takes about 100 s |
| Precompiled headers | Not built. Parsing is about half of a compile in a sample of 20 files, so this is the next thing to try. It would hide missing includes |

A wrong guess: that the seeds and the etcd campaigns were slow. The campaigns take about 50 s of CPU.

At a load of 150, `old_kernel_test` outlasted its six minutes, and `second_folder_test.LaterPool` once saw a new pool node go back to catching up after `up` had called it ready.

## Ports

A daemon of `libvirt_migration_test` once could not listen again after a kill. Its log was not kept, so the cause is not known. `up` reserved its ports against other runs of `up`, but:

- not against the kernel. Where `ip_local_port_range` covers them, an outgoing connection took a dead daemon's port, and the restart failed. This was reproduced in a network namespace. `up` now keeps a bound socket on each port.
- not for nodes that were added later, or are started after `up` has ended, or by tests that choose ports themselves. As root, each job now has a network namespace, which rules out all of these between tests.

## On an idle machine

`.ci/run` in a fresh clone of 93e5e120 took 8 min 41 s on 32 cores, with the packages installed and most objects in ccache. A run with an empty cache was not timed on an idle machine.
