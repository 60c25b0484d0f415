# R5: The filter refuses devices that pin nothing

Found by an independent tester (a model).

## How it showed

After `qemu enable`, a guest with the host's parallel port did not start. By reading, a CD drive could not eject, and a security key, OSS and SGX failed too.

## Cause

The filter allows only listed ioctls, and the list had grown by one report at a time.

## Fix

Every `ioctl()` in QEMU's source after 11.2 was listed, outside its processors and VFIO, and each was judged. These are now allowed: parallel ports, a CD's tray, hidraw's descriptor, OSS, SGX's reset, and disks exported by VDUSE or FUSE. The ranges stop short of their neighbours that pin, such as `CDROMREADAUDIO` and `VDUSE_IOTLB_REG_UMEM`.

libblkio is not harmless, since it reads through a ring of its own. It is in [the table of hazards](3650-g4-refusal-in-mid-handshake.md). netmap, which Debian does not build, stays refused.

## Test

`harmless_ioctls_test` sends each to `/dev/null`, through the hook and past it. Without the fix, all are refused. No test has the devices themselves.
