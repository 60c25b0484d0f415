# 437 Recording whole VMs

## The problem

The traces of `servers` are of single programs, by virtual address, and are slowed 30 to 3,000 times, evenly. So a guest's misses come milliseconds apart, and the pager always has time to make room.
A real VM is idle most of the time and then misses many pages in a row. It also has a kernel, a page cache and huge pages.

## How to see every access

| Option | Verdict |
|---|---|
| Accessed bits or write protection, sampled from outside | On paper only. It loses the order of accesses, which is what a prefetcher lives on |
| Valgrind on QEMU | On paper only. It emulates an emulator, and sees host addresses |
| **A plugin for QEMU's emulator** | It gets the guest-physical address of each load and store. Five VMs took 5 to 15 minutes side by side, on a busy machine |

The plugin does nothing until the programs have settled, and then drops all translated code, so loading runs at the emulator's full speed.
It cannot see DMA, so the guest boots with `swiotlb=force` and copies all that its devices read. It does not see page-table walks.

Time is instructions at 4,000 a microsecond, plus the real time for which the processor was halted. `-icount` would give the guest one consistent clock, but a plugin of QEMU 7.2 cannot read it.
The cost is that timers fire about fifty times too often for the work that is done, which a window of repeats hides.

The programs of this folder load themselves in a closed loop. Rewriting each to take requests in bursts would have changed the programs behind `servers`. So the guest stops and continues each one, for log-normal times.

## What failed

1. **VMs sized to fit their programs thrashed.** The programs held more than their traces of `servers` suggest, and the guest dropped their code from its page cache again and again. Four of five never settled, and the fifth logged 100 lines a second. Our first guess was the plugin's cost; a profile showed QEMU translating code anew, and a later VM that stalled in the same way had 2 MiB of page cache left.
2. **With 60 to 110 MiB more, little missed.** A trace of 1.3 million lines with a window of 8,192 touched 62 to 68% of its VM, and 62.5% is resident at 1.6x. Huge pages make Linux keep 30 MiB of such a VM free, a tenth of it. The guest now sets `min_free_kbytes` to the share that a large VM has, and the window is 16,384.

The longer window has a price: a hot page appears every two to four seconds, so these traces understate the minor faults of tracking.

## The traces

| | MiB | Seconds | Touched | Writes | LRU misses a second at 1.6x | At 2x | Of those at 1.6x, within 100 µs of the last | A page compresses to |
|---|---|---|---|---|---|---|---|---|
| `vm-shop` | 344 | 184 | 64% | 35% | 52 | 500 | 71% | 37% |
| `vm-mail` | 328 | 369 | 76% | 39% | 280 | 416 | 80% | 30% |
| `vm-objects` | 368 | 153 | 74% | 54% | 321 | 777 | 85% | 43% |

Two more are held out. They run the programs that were held out before, and only their rates of misses were looked at, to size their scenarios. All five add 20.8 MB.

The scenarios follow the rules of [235](235-a-corpus-of-server-programs.md): 5,000 LRU swap-ins a second, tiers 80% full before compression, and a fifth of the compressed pages in the pool.
They have one host, since its guests take 10 GiB. Speeds run from 0.05 to 3.2, so no trace comes round again within a run.

## What they do not show

A quarter to a third of each VM is never touched in its trace, so a policy that finds those pages has an easy start. The kernel is a larger share of these VMs than of one of 16 GiB. Each has one processor, and the bursts are made up.
