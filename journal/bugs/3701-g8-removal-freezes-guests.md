# G8: Removing the package freezes paged guests

**How it showed.** An independent tester (a model) ran `dpkg --remove tierswap` beside a paged domain. It exited with 0. Half a minute later the guest was frozen, and the next shutdown hung.

**Cause.** The package stopped nothing. Its `postrm` reloaded systemd after the unit's file had gone, so the running unit lost `NotifyAccess=` and kept its watchdog. That killed a daemon whose program was gone.

**Fix.** `packaging/prerm` asks the host daemon which of its VMs are in use, and refuses by their names. It also refuses if the unit runs and the daemon cannot say. Otherwise it puts QEMU back, asks again, and stops all three services. A purge goes through the same script.

We considered looking for the preload library in `/proc/*/maps`, which needs no daemon. That misses swap disks, and counts guests that `vm unpage` has released.

**Test.** `package_removal_test`, with dpkg in a root of its own and a mock of `systemctl`. `tests/debian/installed.py` has the real systemd.

**Cost.** A host with guests must be emptied before the package goes. A removal still goes through once the operator has stopped the daemon, whose guests are waiting by then.
