# G9: A drive's name moves, and the host advises erasing it

**How it showed.** An independent tester (a model) set a host up on one of an NVMe drive's two namespaces, and made a file system on the other. The host then called its NVM damaged, and advised `blkdiscard` on a name that led to that file system.

**Cause.** `setup` recorded the first name in sorted order, `nvme-MODEL_SERIAL`. udev gives that to whichever namespace had the last event. And two refusals assumed that `nvm_device` still led to the node's drive.

**Fix.** `setup` keeps a lasting name that the operator gives, and never records the shared one, even if it is given. No message advises erasing a device any more. Both say that names can move, and the way on without the old data is a blank drive.

We considered keeping the advice where the device has the node's label. A reboot can come between the message and the command, so it went there too.

**Test.** `setup_test`, with a `/dev` of its own, and `device_test`.

**Cost.** None. A host that 0.4.0 set up keeps its name, so the changelog has a step for it.
