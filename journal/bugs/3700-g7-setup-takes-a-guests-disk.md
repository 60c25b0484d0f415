# G7: `setup` takes a running guest's disk

**How it showed.** An independent tester (a model) gave a domain a blank drive, and then named that drive to `tierswap setup`. It passed, and the host's pages overwrote 8.6 MB that the guest wrote later.

**Cause.** A device counted as free if the kernel granted `O_EXCL`. QEMU never asks for that.

**Fix.** Before a blank device is taken, by `setup` or by a node's first start on it, `io/linux/device_users` looks for other users. It does so before and after the scan for zeros, which can take an hour. A node also holds a shared lock on its device, so a QEMU that opens the same device node refuses to start.

| Way to find a guest | Verdict |
|---|---|
| Test QEMU's OFD locks | Not enough. A lock belongs to a device node, and libvirt makes each domain its own nodes in a private `/dev`. `locking=off` takes none. Kept for read-only disks |
| Compare the device numbers of all open files in `/proc` | Chosen. It finds any writer, of the device or of the drive whose partition it is |
| Do that at every start | No. A device with the node's own superblocks is the node's, and a refusal would freeze its guests |

A second tester (a model) suspected ways in that have other device numbers, and a node did take a drive that was in use through a loop device or `/dev/ng0n1`. A loop device on the drive is now found by its `backing_file` in `/sys`. The drive's character devices, `/dev/ng*`, `/dev/sg*` and `/dev/bsg/*`, count as the drive. Asking each loop device by ioctl would also find one whose node has been deleted, but it needs root, and an open can hang.

**Test.** `setup_test` runs QEMU on the drive, also through a node of its own. `device_test` has the daemon's side and the loop device. `tests.kernels.drives` has the character devices, of emulated NVMe and SCSI drives.

**Cost.** Two passes over `/proc` at a first start. A script that keeps a blank device open for writing must close it first; two of our own tests did that.

**Limits.** Nothing shows that a blank drive is meant for a domain that is shut off. Nor does the lock stop a domain of libvirt that is given the host's drive later.
