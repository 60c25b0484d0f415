# N2482: Zeros without a hole reserve no room

Found by an independent tester (a model), on real processes. It is open.

## How it showed

A client zeroed a whole disk with NBD's flag NO_HOLE, and the disk's quota was below its size. The request succeeded, and a later write there got ENOSPC. NBD's specification says that such a range is provisioned. No page is lost or wrong, and a quota of the whole size avoids it.

## Cause

The flag is accepted and ignored. A page of zeros is a free page, however it was written, and the quota counts only stored ones.

## Options

None was built or measured.

- **Refuse the flag on a thin disk.** QEMU sets it on all zeros that it may not unmap. So requests that work today would pause a guest, or fail a copy.
- **Store a record for each such page.** That charges the quota. But a copy of a thin disk that is made without `unmap` would then exceed it, and a plain write of zeros would free the page again.
- **Keep a durable mark of provisioned pages.** This alone keeps the promise. It needs a new state in the page table, the journal and recovery, and has the same cost for copies.

## Test

`ProvisionedZeros` is an expected failure.
