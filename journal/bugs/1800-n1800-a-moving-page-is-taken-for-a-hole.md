# N1800: On Linux 6.1, a page that the kernel is moving is taken for a hole

A lead of an independent tester (a model), followed up by the developer (a model) of the pager.

## How it showed

`lseek` with `SEEK_DATA` missed a page of a memfd while another thread had it moved. No guest was seen to suffer. By reading, there were three ways, whenever compaction moved a page at the wrong microsecond:

- A late report of a fault found a resident page missing, and stopped its guest.
- A thread that slept on a page which had just arrived was not woken.
- After a crash, a new pager took a present page for absent. A free would then have left its contents in place of zeros, and a prefetch would have stopped the guest.

No page could have got an old version, since the kernel refuses to install over a present one. Nor could a pin be missed: a page is hidden only once its move has succeeded.

## Cause

Linux 6.1 puts the new frame into the file before it has copied the contents (`migrate_folio_extra`), and `SEEK_DATA` calls such a frame a hole without waiting for its lock. Linux 6.12 copies first, but also sets the frame's flags only afterwards.

## Fix

A page that seems to be a hole is looked up again while a pipe holds a reference to it (`host/pager/page_holder.h`). Taking that waits for the move, and no other move can succeed meanwhile.

## Test

`PageHolder.NeverTakesAMovingPageForAHole`, which `pinned_store_test` runs on Debian's 6.1. It is a race, which a busy machine may not hit. There, a small program's plain look-ups missed the page 3 times in 87 moves, and the second look never did.

## Cost

Two more descriptors for each guest, and three system calls for a fault on a page that is being prefetched.
