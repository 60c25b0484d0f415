# What counts as a wait, and how a guest checks its pages

## The problem

Stall is the number that matters, and the targets are below 1%. A memory guest sees only that an access
was slow. A redis guest at half speed makes 24,000 accesses a second, so half a microsecond charged wrongly to
each is already over 1%.

## Options for telling a wait

Both ran with two redis guests whose memory was all resident, so the true stall was zero. The machine was very busy (load 89 on 32 cores).

| An access is a wait if | Stall reported | Waits in 8 s |
|---|---|---|
| It took over 2 µs | 3.09% | 84,948, the longest 22 ms |
| It took over 0.7 µs **and the kernel counted a page fault in this thread**. Chosen | 0.000% | 0 |

The first charges cold caches and lost time slices to swap. The second costs one `getrusage` for each slow access, made
outside the timed part. It cannot hide a wait: userfaultfd's missing and write-protect faults and the kernel's own swap-ins are all counted faults.
It can err the other way, when a fault on the guest's own bookkeeping comes just before a slow access. The rival was a two-line edit and was not kept.

The first touch is timed apart from checking and filling the page, so that work is not added to each real wait. That work is timed
too, because a page can be protected in the middle of it. A store touches with an atomic exchange: reading the page first, to check it, would
turn every write fault into a read fault followed by a write-protect fault.

## Options for checking a page that has been away

A page can be evicted and prefetched back between two accesses, with no fault to show it.

- **Check the whole page only after a fault.** It misses exactly the prefetched pages, whose races are the likeliest.
- **Have the pager say which pages it moved.** The check would then trust the thing that it checks.
- **Check the whole page at every access. Chosen.** The stamp picks the page's body from the sample, so the check is one `memcmp`, and
  the guest keeps four bytes a page.

We expected the last to be costly. In the run above a guest used 12% of a core with it and 14% with the stamp alone: the difference is lost in the noise.

## Dirty bytes

The guest counts them, not the daemon, so a pager cannot improve its write amplification by calling more pages dirty, and the kernel peers get the same count.
A page that was stored to has left if the guest waits for it, or if `mincore`, four times a second, finds it gone. One that leaves and is prefetched back
between two looks is missed, which makes amplification look worse than it is.

## Processes

Guests are forked, not executed, after the traces are decoded. So they share one copy, with its page tables already filled, and take no faults on it. Their figures lie in
shared memory, so a guest that hangs or is stopped still counts, with its open wait. Pacing sleeps. A sleep's overshoot, up to 5 ms, is made up, or
slow guests would offer less load than the trace; a longer delay is not, and shows as `pace` below 1.
