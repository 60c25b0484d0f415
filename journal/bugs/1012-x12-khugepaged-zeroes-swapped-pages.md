# X12: On Linux 6.1, khugepaged puts zeros in place of swapped-out pages

Found by an independent tester (a model) of the pager.

## How it showed

On Debian's 6.1, emulated, with `shmem_enabled=always` and a khugepaged that never paused, a guest read zeros from a page that it had written. When a prefetch met the zeros first, the guest was ended with "filled behind the pager's back".

## Cause

On that kernel a collapse fills a file's holes. The guest's mapping forbids huge pages, but the daemon mapped each whole range before it evicted from it, to learn its page size. khugepaged found the file through that mapping, kept a reference, and collapsed the range after the mapping had gone and the holes were punched.

The guest's own mapping had the same mistake, for the moment between its `mmap` and its `MADV_NOHUGEPAGE`.

## Fix

On a kernel before 6.6 the daemon maps no range to learn its page size: nothing allows a huge page there, so all are small. It holds no reference to a page either, which would keep a punch from splitting a huge page that khugepaged made under 0.2.0.

The guest maps one page, which is too little for khugepaged, marks that, and then grows the mapping.

## Test

`khugepaged_test` boots Linux 6.1, evicts from whole ranges, and reads the kernel's trace of the files that khugepaged has scanned. The guest's must not be among them. So it need not win the narrow race.
Without the fix it fails with each of `always`, `within_size` and `force`.

## Cost

None. Old kernels do less for each eviction.

## What failed

On paper: `MADV_NOHUGEPAGE` on the daemon's mappings after they are made. That leaves a moment between the two calls, and a kernel that heeds the flag shows every page as small.
