# 2660 Borrowing the machine's free memory

## The problem

The budget was the sum of the entitlements and the DRAM tier, whatever the machine had free. A lone guest of 384 MiB stalled 18% and wrote 350 MiB on a host with 118 GiB unused (processes, noisy machine, release 0.3.0). Linux's swap would have done nothing.

## The design

With `sharing = "machine"`, each round of the balancer reads `/proc/meminfo`. What the members hold, plus `MemAvailable`, is all that they could have. Unpaged guests, other programs and other daemons are thus allowed for without being known.

The file is read on the loop. A worker would be late just when the host is repaying, and the reading would then not match what the members hold.

A larger budget is not enough. The balancer gave frames only to a guest that *gains* from them, and a guest shows a gain only once it has evicted and missed. So each round now also takes back all vacant frames, meets every guest's need for the next 0.3 s, and divides the rest equally. Where all RAM fits, each guest's limit is its size, and it is neither scanned nor kept from huge pages.

| Option, on paper | Why not |
|---|---|
| Make the machine one more `Enclosure` | An enclosure only bounds. The budget itself had to grow, and to follow the rules for absent guests |
| Give every guest its whole RAM until the machine is short | Thirty guests could then take more than the reserve between two readings, and the published budget would mean nothing |
| Change what `all` means | Every config that `init` has written says `all`. Running hosts would have begun to fill their machines at an upgrade, and the scenarios need the old meaning |
| Lend a guest's untouched minimum too | It could then be kept waiting for memory that its quota cannot replace. Real guests soon touch all of their RAM |

The kernel's own swap counts against loans. Otherwise each page that Linux swapped out would have been lent again, and guests would have moved to that swap bit by bit.

## The reserve

A process that takes `B` bytes at the rate `g`, while guests repay at `r`, needs a reserve of `B (1 - r/g)`, and a round's growth besides. `python3 -m tests.measurements.repaying_loans` measures both rates, in MiB a second:

| Processes, 32 cores, one run each | `r`, changed pages | `r`, unchanged pages | `g` of one thread | `g` in huge pages |
|---|---|---|---|---|
| A quiet machine | 696 | 506 | 2,008 | 10,564 |
| At a load average of about 60 | 219 | 130 | 1,599 | 5,450 |

So `r` is a third of `g` at best, and the reserve must be most of the burst. To keep up with any `B`, the host would have to keep `g/r - 1` times its loans free. It could then lend a third of its room for one thread of small pages, and a fifteenth for huge ones. No rule gives both "no write while there is room" and "no kill whatever happens". We chose:

| Part of the reserve | For |
|---|---|
| 128 MiB | A round's growth of one thread, on a small machine |
| A sixteenth of the machine | One burst at any speed. On Kestrel's hosts it is 20 GiB, and a guest has 16 |
| A quarter of the loans | Any growth up to 1.25 `r`, and a larger burst where more is at stake |

Entitlements give way only at a second, far smaller reserve, the same as for a cgroup. With one reserve, a host that is sold to fifteen sixteenths would have lost a part of its entitlements on a quiet day.

**What cannot be outrun:** a process that takes more than the reserve faster than the host swaps out, and any such growth while the daemon is down. A paged guest is never that process, since its limit rises only with frames that have been given up.

## Writing ahead was not built

We had guessed that pages with a stored copy could be given back quickly. They cannot: such a page is still protected, read and compared with its copy, which is read back. They are given back more slowly than changed ones, as the table shows. In a profile one cost 52 µs of processor time, against 49 for a changed page (processes, noisy machine, three guests of 384 MiB).

Pages could instead be saved and left protected, so that only a hole remains to be punched. But on paper the burst that a host survives is the room that it had when it began to write, in either design. That would save some misses over a larger reserve, and no write and no kill.

To begin repaying as soon as something grows quickly gains a factor of `1 / (1 - r/g)` at best, and would write at every large allocation. It was not built either.

## What failed

An independent tester (a model) stopped three untouched guests across a restart of the daemon, let a fourth borrow, and continued them. They took their noted limits at once, and a modelled machine of 640 MiB fell to -129 MiB free. Their vacant frames had been free memory, and had been lent. A returning guest now starts from what it holds, and the same run keeps 120 MiB free. The tester then found the same hole, which was older, for guests under one cgroup: 96 MiB beyond a modelled limit of 400. The same rule now leaves 43 MiB free there. Neither case has a test in the repository.

We expected a new guest never to evict below its entitlement. In the emulated machine it held 79% of that after its first pass, since it grew faster than the borrower repaid. It gets the rest as it misses.

## Evidence

On an emulated Linux 6.12 with about 800 MiB available (`tests/kernels/machine_memory.py`), a guest of 384 MiB with an entitlement of 32 holds all of it, and stores nothing. An unpaged process then takes 512 MiB, in four bursts at full speed with a pause for repayment after each. Nothing is killed, and the sampled pages read right. A quarter of the simulator's seeds now have a machine whose other programs grow and shrink.
