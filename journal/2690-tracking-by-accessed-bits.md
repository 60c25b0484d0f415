# 2690. Tracking by accessed bits

## The problem

A scan unmaps a block, and each page that is still in use then takes a minor fault. That is a tenth of the stall of `servers`, a fifth of that of `vms`, and over half through a software KVM ([448](448-why-kvm-guests-stall-more.md)).
Nine of ten scanned pages had been touched since their last scan (model), so nearly all of those faults only confirm that a hot page is hot.

Linux's idle page tracking reads and clears accessed bits in every page table that maps a frame, KVM's included. It is the only interface that reaches a KVM guest's bits page by page.

## Wrong guesses

- **We expected one of Debian's generic kernels to have it.** None of the six amd64 configurations of 6.1 and 6.12 sets `CONFIG_IDLE_PAGE_TRACKING`, and the machine that makes the quiet figures lacks it too. So this change moves no published figure. `make test-page-idle` compiles a small 6.12 from Debian's source.
- **We took the bits for free.** The bitmap is read in words of 64 frames, and the kernel walks the page tables of each of those that is marked, whoever owns it (`mm/page_idle.c`). A guest's frames are wholly scattered: after 40 s of four guests of `servers`, 50,578 mapped pages lay in 50,525 different words, counted within runs of 64 pages (processes).
  With two frames in five marked, and 0.3 µs a walk, one page's bit costs about 9 µs (paper).
- **Victims used to be unmapped long before they left.** Protecting and punching a mapped page interrupts the guest's processors, which stall does not show.

## Options

All figures are from the model (`tierswap evaluate`), in thousands, for one host after its warm-up. *Flushes* are the ranges that are unmapped or evicted while they are mapped. *Read* is the pages whose bit is read.

| `servers` | Scans | Misses | Minor faults | Flushes | Read |
|---|---|---|---|---|---|
| Unmap every block, as before | 1x | 131.2 | 452 | 1 | 0 |
| The same | 4x | 126.4 | 876 | 5 | 0 |
| Never unmap | 1x | 131.4 | 0 | 151 | 668 |
| The same | 2x | 128.3 | 0 | 148 | 978 |
| The same | 4x | 126.3 | 0 | 147 | 1,629 |
| Unmap each page that is found idle | 1x | 131.4 | 34 | 131 | 667 |
| The same | 4x | 126.3 | 212 | 180 | 1,334 |
| Unmap a block unless an eighth of it is used again | 2x | 127.9 | 83 | 95 | 882 |
| **Unless a thirty-second is** | 2x | 128.0 | 62 | 99 | 897 |
| The same | 4x | 126.3 | 64 | 96 | 1,462 |

| `vms` | Scans | Misses | Minor faults | Flushes | Read |
|---|---|---|---|---|---|
| Unmap every block | 1x | 105.4 | 642 | 8 | 0 |
| Never unmap | 2x | 97.2 | 0 | 116 | 972 |
| The same | 4x | 96.5 | 0 | 112 | 1,562 |
| Unmap a block unless an eighth of it is used again | 2x | 103.0 | 248 | 57 | 854 |
| **Unless a thirty-second is** | 2x | 101.5 | 202 | 60 | 883 |
| The same | 4x | 98.1 | 215 | 57 | 1,334 |

Never unmapping is the best for these guests. But a storm's pages are touched once, and there unmapping costs no fault, and one flush for 512 pages. By accessed bits, each of its 131,000 pages a second would cost a flush and two reads, which is over two cores (paper).
So the choice is made for each block, from how many of its pages were used again. Unmapping single idle pages only moves the flushes, and brings back the faults as scans get faster.

Most of the remaining minor faults are the first touches after the warm-up, whose blocks look like a storm's. Longer runs show that, though their traces loop:

| Model | Misses | Minor faults | Written, GiB |
|---|---|---|---|
| `servers` for 300 s: without; with | 829; 785 | 2,581; 98 | 3.2; 2.9 |
| `vms` for 200 s | 457; 406 | 2,660; 356 | 1.8; 1.6 |

Scans are twice as fast, and not four times. At the steady load that reads 27,000 bits a second, which takes a quarter of a core (paper). The daemon has no second quarter to spare for 1 to 3% of the misses.

## Under KVM

[A small program](2690-guest-under-kvm.patch) ran the real pager on that kernel, in an emulated machine with nested paging. A virtual processor read 8,192 pages by Zipf's law, at 1.6x. For *without*, an empty folder hid the bitmap. Each cell has three rounds of 60,000 reads, from one run.

| Processes, emulated | Without | With |
|---|---|---|
| Misses | 5,111; 4,131; 3,981 | 5,011; 3,985; 3,870 |
| KVM's other faults | 6,760; 6,602; 6,238 | 2,239; 11; 10 |
| The daemon's processor time, over the guest's | 0.77; 0.60; 0.60 | 0.90; 0.82; 0.89 |

So the minor faults go, 3% of the misses too, and the daemon works about two fifths more. An emulator's times are only a hint, and **stall was not measured on real KVM.** Whether the flushes cost a guest with several busy processors more than the faults did is open.

The pager's tests of races, huge pages and pinned stores pass on that kernel. **`tests.kernels.under_kvm` was not seen to pass.** One of its tests ran, on a machine with three to five runnable threads for each core. Once with the bitmap and once without, its Linux guest's words were right until etcd's answers timed out after a crash, and it failed there. A third run, with the bitmap, was stopped after 15 minutes.

## Details

- A huge page has one mark, on its first frame. The others always read as touched, so a cold range that khugepaged had collapsed would never have left. Frames that lie as a huge page's would are looked up in `/proc/kpageflags`.
- A scan's time used to raise the price of prefetches, as a sign of busy cores. A block's bits take 5 ms, which would have stopped nearly all prefetching. Now only the wait for a worker counts, and a job ends after 300 µs.
- The bits of a range that was never marked are not read. A storm would otherwise read one for each of its pages, which is over a core beside guests that have marks (paper).
- The kernel holds a reference to a frame while it looks at it. The search for pins may see that, which cancels one eviction. It cannot hide a pin, since it only raises the count.
- Clearing a bit leaves the TLB alone, so a page whose entry stays cached can seem idle. Evictions flush it. An emulator cannot show how much this matters.
- Without `CAP_SYS_ADMIN` the page table shows no frames, and blocks are unmapped as before.

## Not built

Guests that are threads could be tracked without this kernel option: unmap a block, read the pages' flags, and map it again with `UFFDIO_CONTINUE`. That call can undo a write protection, and so lose a store. It would speed up only the benchmark's stand-ins, and shares no code with this.
DAMON also clears KVM's bits, and Debian's 6.12 has it. It samples regions, and its settings belong to the whole machine. It was not tried.
