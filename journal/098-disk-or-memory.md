# A VM is a disk or memory

## The problem

Each VM has two sockets over the same pages. A write to the disk changed a running guest's memory, and a guest that attached
freed a disk's pages. Both are wrong answers, and one mistyped name was enough. `vm add` is not told the kind.

## Options

| Option | Trouble |
|---|---|
| Refuse one side while the other is connected (on paper) | After a restart of the daemon nobody is connected, and both are on their way back |
| Also go by the guest's lock file, and by whether pages are stored (on paper) | A reboot takes the lock file. The dead guest's pages then look like a disk's, and the VM cannot start again |
| Record the kind at the first use of either socket (on paper) | A look with `nbdinfo` would decide it. Disks that exist already have no record |
| **Record only "this is memory", at the first attach** | The VM must be removed and added to become a disk again |

We took the last. A guest is let in only while the disk has no client and no page, so a disk needs no record: its pages are one. The word
is staged in the journal ahead of the guest's first page, so nobody waits for it, and etcd has it a second or two later. If the host's
disk goes back before that, the lock file still speaks for the waiting guest. `tests/tenancy_test.py` forces each case; all four failed before.

The word is never taken back. If it were, an old copy in etcd could return after the loss of a disk, and a disk's pages would be freed as a dead guest's.

As a side effect, the pages of a guest that died in a reboot are now freed at the start, and not at the next attach.

## A crash in `vm set`

The quota is durable in the journal, and the resident limit in the guest's notes ([051](051-changing-limits.md)). The quota went first. With a lower quota and a higher
limit, a crash between them left the lower of both, and the next daemon stopped the guest as one that cannot fit. Now the notes hold
the higher limit while the quota changes. That suits either quota, so the two need no common commit.
