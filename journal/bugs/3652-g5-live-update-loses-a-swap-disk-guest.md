# G5: A live update loses a guest that has a swap disk

Found by an independent tester (a model), with QEMU 11.1.

## How it showed

The guest had the options of `vm show --qemu`. No fault was needed.

| Mode | What happened |
|---|---|
| `cpr-exec` | QEMU replaced itself, was refused its own disk, and exited |
| `cpr-reboot` | The save completed, and no QEMU was admitted to load it |
| Either, with `snapshot-save` of another disk | After `snapshot-load` the guest read wrong words from its swap |

## Cause

Since QEMU 8.2 a VMDK image blocks only the mode `normal`. And the daemon refused every process with `-incoming`, even the one that held the disk.

## Fix

The daemon lets in a process that it has admitted before, whatever its command line now says. An exec keeps a process's id and start. That covers guests with the earlier options, and plain clients, so their `cpr-exec` works, also through a later restart of the daemon.

The printed options now fail a save in every mode, while the guest can carry on. They ask for an XBZRLE cache of 1 EiB, which cannot be allocated. Tried with 7.2 and 11.1.4.

The first version also named TLS credentials that do not exist, for the sake of a clear message. A second independent tester (a model) reset both defaults, as managers do, and asked for `cpr-exec`. The next QEMU had those credentials again, could not load the guest, and exited. So the block itself killed a guest that would have lived, and the credentials are gone.

## The same kind: an unpaged guest

A lead said that `cpr-exec` of a guest from before `qemu enable` goes through the stand-in, whose library ends it. With QEMU 11.1 it did. The stand-in now passes a live update on untouched, which it knows by QEMU's variable `QEMU_CPR_EXEC_STATE`. `UnpagedGuest` in the same test fails without that.

## Options that lost, on paper

QEMU's true blockers of all modes were looked for in its source.

- An unmigratable device, or ivshmem as a peer. The guest sees it and can eject it, and it moves the slots of later devices, which renames network interfaces. As function 7 of an empty slot it would be hidden, but no slot is free in every machine.
- The character device `qemu-vdagent`. It no longer blocks from 10.1.
- Admitting a target whose command line is that of the last holder, so that `cpr-reboot` works. Nothing shows that the disk is as it was at the save.
- Multifd as the default, with which newer QEMUs refuse a snapshot. Not every version has that check.

## Test

`live_update_test`. QEMU 7.2 has no modes, so there the test deletes the blocker, as a mode ignores it, and a small client execs QEMU. Both fail without the fix. With 11.1 first in `PATH`, it asks for the real modes.

## Cost

- These are defaults, not blockers: a manager can turn XBZRLE off. `cpr-exec` then works, and a save in the mode `cpr-reboot` is not refused. `x-xbzrle` is an unstable name. A QEMU that drops it would not start with these options.
- A refused save says only "Failed to allocate page cache", and stops the guest for a few milliseconds.
- A guest that was started with the earlier options or under libvirt lacks them, so it can still be saved in the mode `cpr-reboot`. libvirt itself never sets that mode. The pages stay on the disk, and the refusal of the next QEMU now says how to resume on a copy.
