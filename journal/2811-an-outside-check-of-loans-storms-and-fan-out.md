# 2811 An outside check of loans, storms and fan-out

A model that wrote none of these changes tried to make the unchanged programs lose a page, answer wrongly, crash or hang. It used builds from ce7bcd44 to 27d5e116, as processes, on four cores of a machine at a load of 60 to 160. **No run showed a lost or stale stored page.**

## What it found

Each showed in one run of one. Memory pressure was made up: the daemon read a false `/proc/meminfo` or false cgroup files in a private mount namespace.

| Find | Steps | State |
|---|---|---|
| [N2810](bugs/2810-n2810-a-copy-misses-a-write-after-the-first-check.md) | A manager with migration events ignores a mirror's error | Fixed, with a test |
| Returning guests outrun a borrower, by 129 MiB of 640 | Writes take 50 ms. Three untouched guests, entitled to 128 MiB each, are stopped while the daemon restarts. A fourth grows to 400 MiB. The three continue, and write | [Fixed](2660-borrowing-the-machines-free-memory.md). The steps now pass, but no test in the repository has them |
| The same in a shared cgroup, by 96 MiB of 400, with `sharing = "all"` | The same | Likewise |
| Limits of cgroup version 1 were not read, so the new default would have got such a guest killed | By reading | [Fixed](2661-what-else-bounds-a-loan.md) |
| N2811: two orders to unpage both pass where one fits | Two untouched guests of 400 MiB on a machine with 640 free are unpaged in a row, and then fill their RAM | Open. `status` says MEMORY_OVERPROMISED |
| One hung read on each of two pool drives might wait without bound | By reading | Not reproduced |

## The project's own checks

| Check | Result |
|---|---|
| The campaign's 24 scenes | All passed, and seven were run again after fan-out |
| Five of its seeds | Four passed. Seed 2 had waits of 20 s, probably from the machine's load |
| The audit | 32 of its 117 scenarios passed; most others were not run. Eleven failed while those cores were overloaded. Run again with less load, seven of them passed and one showed N1881. `reboots`, `many_disks` and `host_and_pool_disks` were not run again |
| `borrower_attaches_last` | **Fails, and its cause is not confirmed.** The host held 2,882 pages of a budget of 2,560. The budget may rise beside a stopped borrower, which the audit's meter does not know, but nobody checked that the published budget had risen |
| `witness_goes_back` | **Failed once,** with five refusals. Their times fit Z15 |

## What held

- Bursts of slow pool reads got right answers through a kill, a hang, a heal and a wiped disk. After the wipe they nearly stopped for 10 s.
- Evictions and uploads were right through kills, pauses, wiped and old disks, direct I/O and slow syncs, and beside nodes of 0.3.0. After the uploads, every page read back with each node down in turn.
- The switch for a host's QEMU bore 22 odd command lines and seven presets.

## What was not reached

Real pressure in a cgroup or a NUMA node, since etcd did not start in the emulated machine; and accessed bits, which this kernel lacks. The fixes of N1512, N1983 and N2544, post-copy, an unpaged guest's wait for loans, and the witnesses' spacing were only read.
