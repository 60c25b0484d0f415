# Running under libvirt

## The problem

We had only printed XML for libvirt, and never run it. Debian 12's libvirt 9.0 rejected the swap disk's `<reconnect>` element, and without that element a restart of the daemon left the guest paused.
Paged RAM did not work at all. libvirt runs QEMU as a user who may not open the daemon's sockets, read a key, or make a userfaultfd that handles the kernel's faults.
And `tierswap run` forks, so libvirt would have tracked the wrong process.

## The swap disk's missing options

- **`<qemu:commandline>`, with the whole disk.** On paper. libvirt would not know of the disk's PCI address, and could give it to a later device.
- **`<qemu:override>`, to point libvirt's device at a node of ours.** On paper. It leaves an idle second connection, and needs elements in three places of the domain.
- **An `<emulator>` that completes the options. Chosen.** Paged RAM needs that program anyway, and all of the XML then goes into `<devices>`. Its weakness is a hot-plugged disk, which it never sees.

## Who admits the VM

- **A libvirt hook,** which runs as root when a domain starts and stops. On paper. It must parse the domain's XML, needs a key, and cannot pass anything to QEMU. No hook runs when the machine crashes, so VMs would leak.
- **The daemon, asked by the emulator. Chosen.** The daemon already knows whether a guest lives, from the lock that the guest holds. So it can remove the VM by itself, whatever ended the guest and whether or not the daemon was up then.

A later daemon must know which VMs it may remove. A flag in the VM's record would have changed three formats. Instead the name says so: `web1@3`, which an operator cannot choose.
That also made live migration work with no further change. Names are unique in the cluster, and a migrating guest needs a VM on two hosts at once.

The daemon removes a VM when its lock is free and a guest has attached before, or after 60 s if none ever has. It tests the lock itself, because its own `in_use` is false for a VM whose sockets it failed to open.

## The privilege

libvirt suggests `vm.unprivileged_userfaultfd=1` for its own post-copy, which gives the privilege to every user of the machine. Opening `/dev/userfaultfd` would take a udev rule, and an entry in libvirt's list of devices.
We let the daemon open that device and send it with its answer. The userfaultfd that a process makes from it is for that process's own memory, so exactly the daemon's `guest_group` gains the privilege.

## What we got wrong

We expected libvirt's sandbox to collide with our seccomp filters, or with the library's thread. Neither needed a change.
