# 236 Measuring live programs

## The problem

`bench` times the faults of guests that replay traces and mostly sleep. It cannot see what a pager costs a busy program in other ways: TLB shootdowns, cold caches, and cores that the daemon takes.
We need the throughput of real programs, beside Linux's own swap. [`lab/live`](../lab/live/README.md) measures it.

## Choices

These were made on paper, except where a figure is given.

- **The program runs natively, and its heap stands for a guest's RAM.** In an emulated VM the program is so slow that paging hardly shows, and not every machine has a KVM that boots Linux.
  jemalloc's extent hooks put the heap in one block, with no guess about which of the program's mappings are heap. The JVM already maps its heap as QEMU maps RAM.
- **It is a script that drives only the command line.** Inside `tierswap-lab` it could measure only its own build. Now one run compares any builds.
- **Servers take turns.** Runs one after another differ by more than the changes that we want to see, on a machine that others share. Turns last a second: with much shorter ones,
  a pager would do its evictions between the turns, for free. For the same reason a server is stopped between its turns, or the JVM would collect its garbage then.
  The daemons cannot be stopped, since their timeouts would fire, so they still get a little work done unseen. `daemon CPU` includes it.
- **The client has cores of its own.** If it shared the busy cores, it would often not be running, and the benchmark would measure the client.
- **Values have versions.** A value that is a function of its key alone would not show a stale page. Each key has at most one write in flight, so the client knows the range of versions that a read may return.
- **One Linux device in a run.** The kernel cannot send two cgroups to different swap devices, and tierswap needs different settings to be fair beside each.
- **DRAM is budgeted, and then measured.** The daemon's metadata is not known before it runs, so it gets a flat 1% of the heap. The last column shows whether it kept to that.

## What it found

The JVM at first failed to load its own libraries. It had placed its heap just below 4 GiB, and for RAM there, a subtraction in the seccomp filter wrapped around, so that the filter refused reads into all higher addresses.
QEMU never maps RAM so low. The filter is mended, and the benchmark still asks for a higher address so that it can measure older builds.

The Linux servers were checked with Debian 12's kernel in an emulated machine, with both devices and both versions of cgroups. That shows that they work and clean up, and nothing about their speed.
