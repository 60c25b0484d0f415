# H1: libvirt hangs after a boot without the drive

Found by an independent tester (a model).

## How it showed

The daemon could not start, and one domain autostarted. That start waited for good, and libvirtd accepts no client until its autostarts have ended. `qemu disable` did not help.

## Cause

A socket folder counted as a daemon that will come back, and the daemon makes that before it opens its NVM.

## Fix

The first daemon after a boot leaves the file `never-served`, and removes it once it serves. While that is there, no guest is paged, so a start gives up on a daemon that does not listen. It runs unpaged, or fails by name if it has asked for paging. A start that waits in QEMU's place also stops waiting after `qemu disable`.

Making the socket later would have missed a daemon that fails after it has its NVM. A file that says "has served" would be missing under a daemon of 0.4.0.

## Test

`tests.hypervisors.absent_daemon_test`.

## Cost

A start that meets such a daemon for over 2 s before it listens runs unpaged. Under systemd, libvirt starts later than that.
