# 463. Streaming within the limit

## The problem

Streamed pages took no frames, and one that was stored to took a frame even if none was vacant. So a guest that QEMU copied held 20 to 32 MiB beyond the published budget ([499](499-an-outside-check-of-streaming-limits-and-handover.md)).

| Option | Verdict |
|---|---|
| Publish a higher budget meanwhile | Not built. It keeps the words of the promise and not its use, and fails under a cap |
| Keep a reserve on each host | Not built. All guests would pay at all times |
| Borrow from the DRAM tier | Not built. A host may have none |
| **Take the window from the guest's own frames** | Chosen |

The window had been free so that a guest could leave a host on which nothing can be evicted. That still holds while four frames are vacant, since batches grow only as far as frames have been had. A batch that waits in vain is dropped, and the next is smaller.
A streamed page both holds a frame and stays stored, so the window also counts against the quota's slack.

The price is that the source evicts its coldest pages once: 1.3% of two guests of 1 GiB and 0.6 to 0.9% of two of 2 GiB, against under 0.1%.

## Hot pages

On a quiet machine, three guests of 4 GiB had arrived with no more hot pages than chance gives. On a busy one we could not reproduce that: they had 93%, and a single guest 98%. So the size was a wrong guess.

A cold page got the lowest rank, but QEMU had just written it, so it was mapped. Unless QEMU unmapped it in time, the evictor spared it, or a scan counted a use, which ranks it above the hot pages. That request is dropped when the socket has a backlog.
In the simulator, with all such requests dropped, 27 of 32 hot pages were evicted. That this is what the quiet machine met is an inference.

Cold pages now wait in a queue of their own, and are not spared during a load: none of the 32 is evicted. They also leave at once if the hot pages that are still to come will need their frames, so the writes no longer crowd into the last third.

## Speed

These are single runs on four cores, which were the bottleneck, with NVM in memory. No gain has been confirmed on a quiet machine.

| Change | Two guests of 2 GiB | Two of 1 GiB, with most swapped pages in the pool |
|---|---|---|
| Before | 10.8 s, with the window already in frames | 6.3 s |
| The queue, and keeping hot pages without protecting and reading them | 8.2 s. Comparing pages fell from 21 to 10% of the target daemon's time | 6.6 s |
| Also one pool request for adjacent records, opened on a worker | | 6.9 s. Left out |

The last may still pay on real disks, since each streamed pool page is now one uncached read, through the host's loop.

To take twice an unpaged QEMU's time, three guests leave each daemon 2 µs a page. Here a page cost the source's daemon about 7 µs of processor time and the target's 12, of which each loop has about 2 or less.
So eight workers would only just do. A third of the target's time is the kernel allocating pages of shared memory, and a sixth is making sure that a range is no huge page, and punching it.

Showing untouched ranges as huge pages was not built. A collapse takes about a millisecond, which is 2 µs a page, where the whole migration of an empty guest takes 2.7.
