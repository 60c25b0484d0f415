# G10: A guest that only reads makes a start on the wrong drive final

Found by an independent tester (a model).

## How it showed

A host was started on an old copy of its drive. A paged guest read 100 pages, and nobody wrote. Back on the right drive, another VM had lost 200 of 200 intact pages. On an empty drive, a guest that waited for a page was stopped within 0.3 s, although the right drive came back a second later.

## Cause

A new pager knows no stored copy of the pages that it finds resident. So the first read made it store one of them, which is a change, and the right drive then counted as old. With a pool there were two more ways: a page that had been read could lose its copy as unwanted, and a pool page with one known copy was written again.

A fault on a missing page stopped its guest at once, although everything else is spared while a recovered disk has changed nothing.

## Fix

Both hold from a recovery until the host's first change, or an order to discard pages.

- A guest waits for a page that the disk lacks, and `status` says PAGE_UNREADABLE.
- The pages that a guest had before the start stay resident (`SwapOutHold`). It runs in its other frames, whose pages leave without a write unless it has changed them. A guest with fewer than four such frames gets 16 beyond its limit. No copy is dropped, and one known pool copy is enough for an unchanged page.

A guest that writes ends this by itself, so a lost drive still needs no order. So does a host that must give memory back, since Linux would otherwise kill something.

| Option, weighed on paper | Why not |
|---|---|
| Count no paged guest's swap-out as a change | It saves the swap disks, but the guest then lacks that page on the right drive |
| Compare a resident page with its stored copy | Most have none |
| Hold every swap-out until an order, or for a time | An order for each lost drive, or the same loss a little later |
| No frames beyond the limit | A guest that was faulting at the stop has none to spare, and would freeze |

The first version still wrote an unchanged page whose eviction had been cancelled, or whose copy was moving while it was read back. Neither takes a fault, and the simulator met both within 1,000 reads. Such a page now stays, and is tried again.

## Test

`WrongDisk` in `lab/sim/run/wrong_disk_test.cc`, which has the cases with a pool, and `wrong_drive_test`.

## `vm unpage`

A second independent tester (a model) ran `vm unpage` on the wrong drive. The host records every order of the API with the VM's quota, changed or not, so the start became final, and a guest that lacked a page was stopped. The order is now refused for as long as the hold lasts, and so is calling it off. After a drive is really lost, any `vm set` ends that, as the refusal says. `Unpaging` in `wrong_drive_test` shows both.

To leave an unchanged quota unrecorded lost on paper. An order that meets a missing page is called off after 30 s, and the guest must then store pages to get back under its limit.

## Cost

After a drive is really lost, a guest that needs a lost page waits instead of being stopped, until anything on the host changes. If every guest waits, that is the operator's first `vm rm --force`, or the next guest's start. A guest that never writes runs in few frames until then. A guest may hold 64 KiB more than its limit for each start on that drive.

The audit allowed no frame beyond a limit, and its `short` failed once: two guests held one and two pages too many, just after their hosts' drives were lost. It needs a guest that is within four frames of its limit at the crash. To stay within the limit, such a guest would have to store a page, which is this bug, or to wait although it lacks no page. So the fix stays, and the audit now excuses 80 frames for the first 20 s after a lost drive that no other fault explains.

## What is left

A real guest soon writes, so the runbook's promise is worth little to a busy host. A guest whose pages cannot leave at all, as while the pool is away, takes up to 80 frames beyond its limit, and then stores pages after all.
