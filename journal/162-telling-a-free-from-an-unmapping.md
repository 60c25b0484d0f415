# Telling a free from an unmapping

[262](262-freeing-by-request.md) has since replaced this choice.

## The problem

On shared memory `MADV_DONTNEED` drops only the mappings, and `MADV_REMOVE` drops the contents. A userfaultfd reports both
with the same event, before the call does anything, and the pager took each for a free. This was found by reading. A test
confirmed it: after a raw `MADV_DONTNEED`, a guest had lost its pages.

## Options

All but the last are on paper. The first three would have served an unchanged guest, which we wanted.

**See whether the kernel punches the pages.** A swapped-out page is a hole already, so nothing shows. Nor does the daemon learn when the call has ended.

**Keep a witness.** A private mapping of the file that is filled with zero pages loses them when a hole is punched, even where there was one. But the pager's own evictions
punch too, and a witness in the daemon dies with it, perhaps between the event and the punch.

**Read the call's arguments in `/proc/PID/task/*/syscall`.** That needs the right to trace the guest. It must be done before the event is read, since reading lets the
thread go on, and only reading tells an event from a fault. So every fault would pay, and an event could still arrive in between.

**Have the guest filter out `MADV_DONTNEED` with seccomp.** The daemon cannot check that, and the filter outlives the mapping.

**Announce frees in the notes.** Overlapping frees then need counts, and the daemon must clear them in a way that survives its crash.

**Free through a second mapping. Chosen.** The guest maps the file twice, and registers both with the one userfaultfd. An event in the second mapping, the free window, is a free.
Any other is ignored. There is no new state: the address is in the event, and the event is already kept where the next daemon finds it
([journal 025](025-what-outlives-the-daemon.md)). A free is still one system call.

The hello is now version 2, and version 1 is refused. Serving it would mean guessing, and either guess is wrong for one of the two calls.

## What remains

`MADV_REMOVE` on the first mapping now leaves swapped-out pages as they were. `tierswap run` sends the C library's call to the window, and fails a raw one. Another client has to follow the protocol.

## Checked

The audit's `unmapped_pages` has threads unmap pages that are resident, swapped out, leaving and arriving, while daemons are killed. Write protection survives the unmapping, so an eviction under way stays safe.
The simulator's guests unmap too. There it shows only that the pager copes with a busy memory that no free follows, because the address is examined below the seam.
