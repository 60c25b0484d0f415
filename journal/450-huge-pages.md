# 450. Huge pages for paged guests

## The problem

A paged guest had only 4 KiB pages. A pointer chase took 1.4 to 1.6 times as long as an unpaged one, with nothing swapped out ([294](294-the-cost-of-small-pages.md), [432](432-where-the-stall-goes.md)). Stall does not show that.

`MADV_COLLAPSE` makes a huge page of 2 MiB of a memfd, with no machine-wide setting. Two of the kernel's habits make that dangerous:

- A punch that cannot split a huge page zeroes that part of it, and reports success. One extra reference is enough, such as a direct write's.
- On Linux 6.1 a collapse fills holes with zeros. Later kernels refuse while the range is registered with a userfaultfd.

## Who collapses

Only the last row was built. The others were judged from the sources of Linux 6.1 and 6.12.

| Option | Why, or why not |
|---|---|
| The guest's library, when the daemon asks | A collapse could outlive the daemon that asked, and meet the next one's holes. The guest's filter also forbids the calls on the userfaultfd |
| The daemon, through a mapping of its own | The huge page would be charged to the daemon's cgroup |
| **The daemon, with `process_madvise` on the guest** | The call ends with the daemon, so the host's lock covers it. It needs `CAP_SYS_NICE` and `CAP_SYS_PTRACE` |

The kernel keeps the page table of a range that can be write-protected, and would go on mapping it in small pages. So the range is unregistered for the collapse. All of it is resident then, none of it may become a victim, and a free waits.
The guest's notes name that range, and the next daemon registers it again before it does anything else.

A guest maps its memory with `MADV_NOHUGEPAGE`, and lifts that only when a daemon's admission allows it. On 6.1 none does. Huge pages could be had there by marking one range at a time, but khugepaged might then be in the middle of that range when its first hole is made. Not built.

## Splitting

`MADV_COLD` on a part of a huge page splits it, but does not say whether it did. A punch's own split comes after the zeroing, so it is no use.

| How to tell that a range is small | Why, or why not |
|---|---|
| Unmap it in the guest, touch it, and ask `PAGEMAP_SCAN` | It relies on the kernel freeing empty page tables, which 6.12 does not |
| `/proc/kpageflags`, or the daemon's own `pagemap` | A daemon without root can open neither, since it forbids core dumps |
| **Map it afresh in the daemon, touch four pages, and count the faults** | A huge page takes one. Any error counts as huge |

This runs before each punch into a range that has no hole, whoever may have collapsed it, so no record of huge pages has to survive a crash. A victim in a page that will not split stays resident, and a freed one is cleared in place.
So a guest that pins its huge pages for good cannot shrink below them. QEMU pins only for the length of a transfer.

**A wrong guess.** The first version held a lock so that no fault could fill a range's last hole during a punch, and took that for enough. But a range that has just been split has no hole at all, and khugepaged can collapse it again before the punch, where `shmem_enabled` lets it.
An independent test forced that timing. All six of its guests were stopped, and one read zeros first. Now a pipe holds a reference to one page from before the check until after the punch, and a collapse gives up at such a page.

Five guards were each taken out once, and a test then failed: the split before a punch, the split before a save, that reference, the new registration after a kill, and the kernel's version, on Debian's 6.1.

## Which ranges

A range is collapsed if all of it is resident and 31 of each 32 pages are mapped, unless the guest would replace all its pages within 20 s. Such a range has next to nothing to evict. The tracker splits it whenever it wants to see single pages,
which for a hot range is one scan in sixteen ([451](451-leaving-hot-pages-mapped.md)). A host makes one collapse at a time, and a guest is left alone for three times as long after each.

A collapse took 1.1 ms on this VM, and 6.5 ms on memory that the VM had not used before. A thread that used the range waited 0.24 ms in the first case. A split and its check took 0.07 ms. These are a prototype's figures.

Not built: fetching the last few absent pages of a hot range, and giving a huge page to a range that the guest has touched only in part.

## What it gains

`bench-live`, idle cores, one run each, on six cores of a busy AMD VM. The time is that of the unpaged program, which has huge pages.

| | Before | With huge pages | MiB in huge pages |
|---|---|---|---|
| `chase-spare`, 200,000 keys | 1.41 | 1.01 | 284 of 290 |
| `chase` at 1.6x, 120,000 keys | 1.67 | 1.33 | 56, of a ring of 57 |

In the second row the later build also has other changes. The program waits for 0.19 of each second there, against 0.16 before.

On an idle AMD VM, huge pages and the back-off of [451](451-leaving-hot-pages-mapped.md) together took turns with the same commit without either. The four benchmarks ran side by side, on cores of their own. One run of `vms` gave no result.

| | Neither | Both |
|---|---|---|
| `chase-spare`, 100,000 keys: time | 1.14, 1.13, 1.02 | 1.05, 1.01, 0.94 |
| `chase`, 80,000 keys: time | 1.27, 1.27, 1.30 | 1.29, 1.26, 1.31 |
| `servers`: stall, % | 1.77, 1.70, 1.80 | 1.96, 1.94, 1.78 |
| `vms`: stall, % | 1.21, 1.17 | 1.30, 1.28, 1.22 |
| `vms`: MiB written | 116, 107 | 121, 133, 132 |

Small pages cost little there with rings of under 50 MiB, and `chase` gained nothing although its ring was huge. The two scenarios stalled 8 to 10% more. These runs do not say which change caused that.
