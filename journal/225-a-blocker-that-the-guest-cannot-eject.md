# A migration blocker that the guest cannot eject

## The problem

[Journal 161](161-migrations-that-must-fail.md) forbade the migration of a guest with a swap disk by giving it an `ivshmem` device. We forgot that a guest may power off
any hot-pluggable PCI slot. One that did so was migrated, read the target's empty disk as its memory, and found wrong words.

## Options

We started QEMU 7.2 with each of its device and object types in turn, with no properties, and asked `query-migrate` for its reasons to refuse. Only `rocker`, a PCI device, gave one.

| Option | Outcome |
|---|---|
| Turn off hot-plug on the root bus | On paper. The option differs between machine types, and takes hot-plug from the operator too |
| Make the blocker a second function in the disk's slot, so that both leave together | On paper. It needs a fixed PCI address, which may collide with the operator's devices |
| A writable `vvfat` node | Tried, and it blocks. It needs an empty folder, and makes a temporary file |
| A VMDK descriptor with no extent | Tried, and it blocks. But `query-named-block-nodes`, which libvirt calls, then fails an assertion and ends QEMU |
| **A VMDK descriptor whose one extent is the descriptor itself. Chosen** | It blocks, and takes one file of about 150 bytes |

The node belongs to no device, so nothing in the guest refers to it. The daemon writes the file beside the disk's socket, so it exists wherever the socket does.
If a later QEMU learns to migrate VMDK images, `tests/migration_test.py` fails.
