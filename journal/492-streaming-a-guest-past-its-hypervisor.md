# 492. Streaming a guest past its hypervisor

## The problem

A migration, a save and a dump read all of the RAM. Each absent page became resident and evicted another, and untouched pages filled the guest's entitlement with zeros, on both sides.
Sending a stopped guest with 46,528 pages out made the source swap out 64,681.

## Options

| Option | Verdict |
|---|---|
| Let the pages come in, and evict them first | Not built. An eviction reads, packs and checks each page, and counts as heat |
| Have QEMU skip untouched pages, through its exported `qemu_guest_free_page_hint` | Not built, although they would cost nothing at all. A skipped page keeps what the target had, which is wrong for `loadvm`, and clearing a dirty bit races with the guest's store |
| Patch QEMU's `buffer_is_zero` in memory | Not built. Security modules forbid that, and a compiler may inline it |
| Lay anonymous memory over untouched ranges, for the huge zero page | Not built. Putting the shared mapping back leaves a moment in which its holes fill unseen |
| Show untouched ranges as huge pages of the memfd | Not tried. It is the best lead for the cost below |
| **Install absent pages ahead of QEMU, protected, and discard them behind it** | Chosen. It needs nothing of QEMU but its threads' names, so it also serves guests that 0.1.0 started under libvirt |

The window takes no frames. So a guest can leave a host on which nothing can be evicted, which is when it must.
A page that is protected from its first instant needs no comparison before it goes. On a target, stores and reads of zeros alternate, so pieces are installed writable and compared afterwards. After a piece of nothing but zeros they are protected again. That switch alone gained nothing that we could measure (4.16 to 4.09 s for the nearly empty guest, on six shared cores).

We first meant to tell a copy by its pattern alone. But a guest's own scan looks the same, and its pages would never have become resident.

## What is left

An untouched page still costs each daemon about 5 µs of processor time: half to allocate, charge and fill a page of shared memory, and a third to punch it out, which the kernel serialises for each file. An unpaged QEMU reads one huge zero page instead. We had guessed 1.3 µs.

## Checks

Three faults were planted by hand, and `Streaming` in the simulator caught each: installing without protection, leaving an opened page's saved bit, and showing a version that was replaced after it had been read. The last needed a test of its own, since 120 random passes had missed it.

## The balloon

QEMU frees one page at a time, and each is a call to the daemon. Answering before the page is gone would be unsafe, since a guest may use it again without a word. The loop now polls after a free: 92 to 63 µs a page, the medians of eight noisy runs on shared cores.

## On a quiet machine

Three stopped guests of 4 GiB took 11.9 to 13.8 s, against 3.1 unpaged. A nearly empty one took 2.6 to 2.8 s, against 7.2 before and 0.35 unpaged.
The source wrote at most 0.02% of the pages and kept its whole working set, but neighbours lost 1.1 to 1.6 points of stall.
Only 69% of the hot pages arrived resident, which is chance. With 1 GiB on a shared machine it was 92 to 94%. We first blamed missing UUIDs, wrongly, and do not know the cause.

One of three runs reported a wrong page. The benchmark filled its guests with `process_vm_writev`, which pins pages: without any migration that lost 303 of 32,000 stores, on 0.1.0 too.
It now repeats lost stores, and one more run had every page right. So that cause was likely.

A later review reproduced it. The old fill, twice at the same size, each time left three adjacent pages as zeros **before any migration.** Three rounds of migrations carried exactly the first three, and every other page was right.
With RAM that only QEMU had written, 48 migrations of stopped guests of 1 GiB were right in every page. So were 31 of a running Linux guest, 21 of them with a daemon killed.

We found no way to make such stores safe or to refuse them. Linux does not tell a process that a page of a memfd is pinned, and whoever may trace QEMU may pin. Comparing again just before the punch would only narrow the race.

The window has since come to take frames: see [463](463-streaming-within-the-limit.md).
