# N3292: A paged guest's 9p share gets no generations

## How it showed

QEMU's log had "refused ioctl 0x80087601 ... passthrough", for a guest that had only a 9p share.

## Cause

That is `FS_IOC_GETVERSION`, which the 9p server calls for a file's generation. It pins nothing, but was not on the list of harmless calls.

QEMU ignores the failure. Asked over a virtio queue, a paged QEMU read the file right, but left the generation out of its attributes (processes). A client that caches then cannot tell by it that an inode's number has been reused. We did not provoke that.

## Fix

The call is allowed. A paged QEMU now gives the same generation as an unpaged one.

## Test

`test_a_9p_share_may_ask_for_a_files_generation`.
