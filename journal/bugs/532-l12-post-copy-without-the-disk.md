# L12: Post-copy without the disk's copy loses the guest

Found by the outside review.

## How it showed

A domain with a swap disk was migrated with `--postcopy`, and without the copy of its disk. The target refused to resume the guest, but by then the source could not be resumed either.

## Cause

The guard relied on the source's being able to carry on, which ends when post-copy begins.

## Fix

`tierswap-qemu` denies an incoming guest with a swap disk a userfaultfd, with a seccomp filter. QEMU then refuses the capability, and libvirt gives up before anything is sent.

## Test

`libvirt_migration_test.PostCopy`. It fails without the fix. The review's case passes.

## Cost

Such a domain cannot use post-copy, even with the copy. Its QEMU gains no new privileges, as libvirt's sandbox already demands.

## Attack

The review's case passes again. Run: the same with a domain that has both a swap disk and paged RAM, which gets the library's filter instead of this one. Post-copy was refused, with and without the copy, and the guest carried on.
