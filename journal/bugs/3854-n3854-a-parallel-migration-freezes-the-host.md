# N3854: A parallel migration freezes its guest, and the host's others

Found by an independent tester (a model). Fixed.

## How it showed

`virsh migrate --parallel` with 16 channels, for a guest of 64 MiB on QEMU 10.0 or 11.1, sent 22 KiB in 60 s. The guest froze, and a cancel did not free it. The shard's loop spun, so another paged guest of that host froze too. It took no fault.

## Cause

From QEMU 9 on, each channel's thread reads the pages itself. The streamer's window has room for three batches, and each fault outside them retired the oldest, even while a thread still waited for its page. That thread was woken without it, faulted again, and retired the next one's.

## Fix

A batch never makes way while a thread awaits one of its pages. A fault that finds the window so taken is served the ordinary way if a frame is vacant. Otherwise it is repeated once an awaited page has been shown, so that a guest can still leave a host on which nothing can be evicted.

## Test

`Streaming.ManyThreadsCopyAGuestAtOnce`, in the simulator: 32 threads copy 512 pages with 277 reads. Without the fix, 28 of them had not ended after 5,120. With disks that answer in 10 µs it did not show. The tester's migration now takes 0.9 s.

## Cost

Some of the pages that a parallel migration of a small guest reads become resident.
