# N2082: Suspicions about guests that are no bugs

Testers and reviewers (models) raised these. No code was changed for them. A model that did not write this page agreed that none breaks a promise.

| Suspicion | What was seen | Why it is no bug |
|---|---|---|
| K107: a domain does not wait if the socket folder is missing | Run: it fails at once, names the folder, and says to start a daemon | No daemon has got that far since the boot, or the name is mistyped. A wait would hang every such start. The packaged unit starts before libvirt, and no longer closes the folder |
| K107: a name that equals another domain's changed name, checksum included | Run: the second is refused with "a guest named ... runs on this host" | It takes copying a 64-bit checksum. Longer names must share the 64 bytes of a VM's name somehow, and no page is shared |
| K107: a hand-started target of a migration is refused a later swap disk | Run: `blockdev-add` is denied after the migration | The daemon cannot see whether that QEMU has loaded its guest. If not, the guest would read a stranger's disk as its memory ([N651](651-n651-a-deleted-migration-blocker.md)) |
| K105: the watchdog misses a swap disk's thread, the workers and the I/O threads | Read: it does | The first two rightly wait for a hung drive, which a restart would not mend. Stuck workers are replaced. No fault is known that stops an I/O thread alone, and the manual promises no such watch |
| A DIMM's plugging and `vm rm` leave runtime files | Run: `guest-web` and `guest-web.mem0` stayed, and nothing else | They keep limits for a restore, and are swept after a week |
| A guest can overwrite its limit in its lock file | Run: the file has mode 0640 and the daemon's user. `neighbour_test` checks that the group can write no file of a VM | Only root and the daemon's own user can, and they can also write its disk |
