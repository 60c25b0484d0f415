# 855: QEMU's emulation loses stores of a busy guest that migrates

Found by an independent tester of real VMs. It is not tierswap's bug, but it could fail a test.

The tester migrated an emulated guest to a paused target under QEMU 7.2, and compared all RAM of both.

| Guest | RAM | Moves after which the RAM differed |
|---|---|---|
| Busy, without tierswap | 192 MiB | 14 of 20 |
| Busy, paged | 192 MiB and 8 KiB | 0 of 9 |
| Idle, without tierswap | 192 MiB | 0 of 65 |

It seems to take RAM that is a multiple of 256 KiB, for which QEMU collects the dirty pages in another way.

One test migrates a guest in the middle of a round: `libvirt_migration_test.SwapDiskPhases`. Its guest now has 8 KiB less than 160 MiB, and is as busy as before. libvirt rounds to whole MiB, so the size goes on QEMU's command line, and the test checks that QEMU took it.
Every other test migrates a guest that is paused, or has finished its round. Those keep their sizes. An idle guest still stores a little, so the table does not prove them safe.
