# R4: Mounting its disk does not bring a folder's host back

**How it showed.** An independent tester (a model) ran `setup` on a disk that was mounted by hand, and was told that the host "starts at each boot". After a reboot it did not, and mounting the disk, as the log said, did not help.

**Cause.** systemd makes a bind mount's missing source. So it bound an empty folder of the root disk, and the later mount did not replace that.

**Fix.** The mount's unit asserts that its source exists, so nothing is bound until the disk is there. `setup` names the missing folder itself, and promises a start at each boot only if the disk is in `/etc/fstab`.

We considered refusing such a folder. That would also turn away disks that a unit or an automounter brings up.

**Test.** `setup_test`, and `tests/debian/installed.py` with systemd.

**Cost.** None. A unit that 0.4.0 wrote stays as it is.
