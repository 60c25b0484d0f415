# N3850: A saved domain is refused for a device that it was given while it ran

Found by an independent tester (a model), with libvirt.

## How it showed

A domain that named `tierswap-qemu` took a virtio-mem device in huge pages, and was saved. Each later start failed with "hugetlb=on cannot be used with paged RAM".

## Cause

The start refused huge pages in any object, and the hot-plug only in the RAM. And a domain that resumed was refused like one that boots, although nobody can take a device out of a saved state.

## Fix

Huge pages are an obstacle only in the RAM. A domain that resumes with any obstacle runs unpaged. `tierswap run` still refuses, since it never runs a guest unpaged, and its user can start the same QEMU without it.

## Test

`PagingChoice.ADevicesHugePagesAreNoObstacle` and `AnObstacleKeepsADomainFromBootingButNotFromResuming`.

## Cost

A migration that was to turn paging on now succeeds unpaged, where it failed. QEMU's log and `vm ls` give the reason.
