# One switch for a host's QEMU

## The problem

By their devices, nine guests in ten could be paged. As shipped, nearly none could: Nova writes no `<emulator>`, and Proxmox's `/usr/bin/kvm` is fixed. A script under QEMU's name worked, but then every guest that cannot be paged failed to start on that host. Two of Proxmox's guests with one `-name` were refused too.

## Where to stand in

| Option | Verdict |
|---|---|
| A link earlier in libvirtd's `PATH` | Tried before. libvirt stores the full path in each domain, so existing ones are missed, and Proxmox never looks |
| `/etc/ld.so.preload` | On paper. It loads into every program of the machine, and a broken file breaks them all |
| A libvirt hook | On paper. It cannot change a starting domain's emulator, and does nothing for Proxmox |
| `dpkg-divert --rename`, then a link | On paper. There is no QEMU between the two steps |
| `dpkg-divert --no-rename`, a hard link, and one `rename` | **Chosen.** QEMU works after every step, and each command can be repeated |

The stock program stays in `/usr/bin`, because QEMU finds its firmware from its own folder. `tierswap-qemu` finds it by following the links from the path that it was started by, so there is no setting, and a test needs only a folder.

Reading the two managers gave four details:

- Proxmox accepts a process only if its first word ends in `kvm` and its `-pidfile` matches. QEMU also chooses KVM by that word. So the first word is passed on.
- A process is named after the file that was executed, and scripts look for `kvm`. The package has a link of that name to the stock program.
- libvirt keeps a QEMU's capabilities until the file's change time moves. That file is now ours, so an upgrade of QEMU would go unnoticed. A dpkg trigger touches it. The trigger must name the diverted path, which is the one that dpkg reports.
- Proxmox knows a guest by `-id`, and gives its UUID only in `-smbios`. Its migrations turn off every capability that it does not want, `events` among them. The check of an arrival then sees only the resume, which is too late to save the source. That is in the manual, and not mended.

## Who runs unpaged

The library refuses some guests only once QEMU maps their RAM, and by then there is no way back. So the launcher must foresee each refusal. Predicting them exactly needs the file system's type, the file's size and its links. We use a wider and simpler rule: under the switch, RAM that is shared or in a file is not paged. Shared RAM is also how a manager prepares for a vhost-user device, whose hot-plug would otherwise fail.

We gave the decision Proxmox's own 159 test command lines for x86, without starting QEMU. Before, 18 were refused at once, and 13 more would have been by the library.

| Outcome now | Command lines |
|---|---|
| Paged | 126 |
| Unpaged: VFIO 15, encrypted 10, huge pages 3, nested 2, virtiofs 2, SCSI 1 | 33 |
| Refused | 0 |

A host that is full or draining still refuses, and one whose daemon is down is waited for. We considered falling back there too. But such a host is overcommitted, and an unpaged guest needs more memory than the paged one that did not fit.
A QEMU that neither manager has started is left alone. Build tools start many with one name, which would collide.

The switch costs each start 11 ms of processor time: `--version` took 33 ms against 22 (medians of 41, processes on a noisy machine).

## Counting them

| Option | Verdict |
|---|---|
| The launcher registers the guest | On paper. It misses guests that began before the switch or while the daemon was down, which at adoption is all of them. It also loses a QEMU that daemonizes |
| The daemon reads `/proc` when asked | **Chosen.** It keeps no state. The reason travels in QEMU's environment |

A census took 7 ms of processor time among 833 processes, 6 of them QEMUs (noisy machine). It runs on a worker, since reading a process's command line waits for its memory lock. It is not a part of `status`, which every start and every poll asks for.
Several hosts may share a machine, so a QEMU belongs to the host whose socket folder it would find.

## Presets

In etcd, a preset would hold on every host. But the proxy lets a node write only its own records, and a guest that must not be paged should start without etcd. So each host keeps its own, in synced files. A file has a checksum, since an emptied one would parse as "page it".
An opt-out follows a migrating guest by the same call as its limits: the source finds the reason in the census. We did not copy the preset to the target, where nobody would ever delete it.

## AppArmor

We loaded Debian 12's own profile for libvirt's guests, with the package's rules, on an emulated Linux 6.1, and enforced it. Only the socket folder's path was changed. A paged and an unpaged QEMU started through the switch. The paged one took a DIMM, outlived its daemon and migrated (one run, by hand, without libvirtd). The kernel logged one denial of ours, `sys_ptrace`, which is harmless since the daemon passes `/dev/userfaultfd`.

## What we got wrong

The package's `prerm` first looked for the diversion in the text of `dpkg-divert --list`. That is translated, so in another language the removal would have left a dead link in QEMU's place. It now asks `--listpackage`.

## Not tested

No real Nova or Proxmox has run this.
