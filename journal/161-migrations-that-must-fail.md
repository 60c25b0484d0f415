# Migrations that must fail

## The problem

We migrated a guest between two hosts of one cluster, with QEMU 7.2 and the options that our documents gave.

| | What happened |
|---|---|
| A swap disk, pre-copy | "completed". The guest read the target's empty disk as its memory, found wrong words, and panicked |
| Paged RAM to paged RAM, post-copy | The source stopped. The target could not register its userfaultfd (`EBUSY`) and exited. The source stayed in `postcopy-paused` |
| Paged RAM to paged RAM, pre-copy | Right |
| Paged RAM to an ordinary QEMU, post-copy | Right |

We had expected a paged source to be the trouble in post-copy. It is only the target, so the last two rows stay allowed.

## A swap disk

QEMU runs without any code of ours here, so only its options can help. All but the last are on paper.

- **Refuse a second NBD client.** The target connects to another VM's disk, so neither daemon sees anything odd.
- **Put the VM's id into the stream,** as the name of a RAM block or a device, so that a target with another disk rejects it. That relies on the target and on timing:
  device state comes last, and a source without a return path has by then reported success and stopped.
- **Attach the disk through a device that cannot migrate,** such as `nvme`. The guest needs another driver, and a later QEMU may learn to migrate it.
- **Add an `ivshmem-plain` device with `master=off`. Chosen.** Refusing migration is that mode's documented meaning, and libvirt can express it as `role='peer'`.
  `migrate` fails at once, before a byte is sent. The guest sees one more PCI device, for which it has no driver.

It also blocks `savevm`, and a move within one host, which would have been safe. The XML of the device validates against libvirt 9.0's schema; we did not run libvirt.

## Post-copy

A mapping can have only one userfaultfd. QEMU's own check, made when the capability is set and again at the start of an incoming stream, tries a scratch mapping, and so passes.
The seccomp filter of [journal 160](160-direct-io-into-paged-ram.md) now fails any userfaultfd after ours, so that check fails. Background snapshots are refused in the same way.
Reading QEMU's command line would not have worked, since capabilities are set later, through the monitor.

An operator may ignore the target's refusal and go on. The target then exits at the first message, and a source that is still in pre-copy carries on.
One that was told to switch at once may do so before it notices, and is then stranded: once in five tries on an overloaded machine. That is so with any target that lacks the capability, and nothing on the source tells us in time.
We could look for post-copy's announcement in what the source sends, but TLS hides it, and a guest's own traffic could look the same.
