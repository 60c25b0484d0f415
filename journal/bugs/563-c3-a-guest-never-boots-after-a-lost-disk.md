# C3: After a host loses its disk, a guest with a swap disk never boots again

Found by the outside review.

## How it showed

The runbook said to restart such a guest and run `mkswap`. QEMU paused it with an I/O error before it had booted, and again after every `cont`. With errors passed to the guest it booted, but `mkswap` failed.

## Cause

A lost page is an error until it is written whole or freed. A boot reads the disk's first page, and so does `mkswap`, which writes only part of it. The remedy left out the step that frees the pages.

## Fix

The remedy now frees the whole disk with `nbdcopy`, between ending the guest and starting it, and the advice of PAGES_LOST says so. The VM keeps its name, its URI and its reservation.

The operator still has to take that step. The host cannot take it: it does not know whether a new QEMU boots afresh or resumes a saved guest, and such a guest would read zeros for its lost pages.
Passing read errors to the guest would let it boot, but `mkswap` would still fail, and a passing error would kill a running guest's processes instead of pausing it.

## Test

`tests/lost_swap_disk_test.py` runs the commands that it finds in the runbook, between two boots of a real Linux guest. With the former runbook the second boot hangs.
`mkswap_after_lost_pages.py` follows the former remedy, so it no longer fits, and still ends with a paused guest. With the new step added it passes.

## Cost

None.

## What failed

`qemu-img convert` frees a small disk, but splits one of over 2 GiB in the middle of a page, which is then an error. So the test's disk has 5 GiB.

## Attack

Run: the test passes, and with the former runbook it fails, because the second boot does not end. The product itself is unchanged but for its advice.
That is a fair fix of a remedy that could not work: zeros in place of lost pages would be a wrong answer, so somebody must say that the guest is over. The review's script follows the former remedy and still fails.
A guest does not come back without that step.

The question was taken up again, since the daemon now knows when a disk gets a new hypervisor, and refuses one that has `-incoming`. It could free the disk at that moment. We decided against it, for three reasons.

- A new QEMU does not prove that the old pages are dead. A guest that has hibernated resumes from its swap disk after an ordinary boot, and `qemu-io` or `qemu-img` with the same options is no guest at all. Each would read zeros where it had written.
- The lost disk may only be unplugged. If it comes back before anything is freed, every page comes back with it ([L4](524-l4-a-disk-that-comes-back.md)). A domain that libvirt starts by itself after a reboot would end that chance before any operator had looked.
- Only an operator's command gives up pages. Until then nothing is lost, and `status` says what to do.
