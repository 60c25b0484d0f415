# When an arrival may fail

## The problem

To kill a target is a refusal while its source can carry on, and the loss of a guest afterwards ([G3](bugs/3600-g3-a-resume-kills-a-whole-guest.md)). We read QEMU 7.2 and 10.0 and Proxmox's `QemuMigrate.pm` for where that moment lies.

| Manager | The source ends | A doubt about the drive | A certain loss |
|---|---|---|---|
| libvirt | Once the target is resumed, or accepted as paused | Fails the migration | Fails it |
| A user, with events | Once the target says "completed" | Fails it | Fails it |
| Proxmox, or a user without events | Once the *source* says "completed" | Holds the target | Fails it, until the guest is loaded |

In the last row the source has completed when its last byte is in a socket or a tunnel. The target cannot see that. So no moment of the stream is sure to be safe, and only a guest that has lost pages anyway is killed.

## Options

All but the last are on paper.

| Option | Verdict |
|---|---|
| The library keeps `events` and `return-path` on | It would close the last second too. But only the source's `return-path` counts, and a guest that is being moved onto paging has a stock source. The capability also needs a stream that goes both ways |
| The check turns `events` on again through its own monitor | It races with the manager's next command |
| Kill at once for a doubt too | Nearly always harmless, and fatal in the last megabytes. One passing fault would then cost a guest |
| Give up after a minute of doubt | The same, more rarely. A held migration can be cancelled, and its guest runs at the source meanwhile |
| **Ask QEMU each second, and hold it in doubt** | Chosen. It needs nothing of the source or the library |

## What it gives up

While reads fail, the journal cannot see its disk being put back. Under libvirt that gap fails the migration. In the last row it is accepted once the drive reads again: to be wrong there takes two faults in one moment, while a kill takes one.
