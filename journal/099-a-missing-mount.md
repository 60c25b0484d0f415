# A missing mount is not an empty disk

## The problem

A host that starts on an empty data folder while the cluster is up recovers at once, and its real disk's local pages are given up
([071](071-the-wrong-disk.md)). That is right if the disk was emptied, and must need no operator. It is wrong if the disk is only not mounted.
The packaged units assert the mount, but nothing else did. The folder looks the same in both cases. What lies under it does not.

## Where to remember the mount (on paper, but for the last)

| Place | Trouble |
|---|---|
| The runtime folder | A reboot empties it, and a reboot is when mounts go missing |
| Beside the data folder | That is on the same disk when `data` is a folder within the mount |
| The disk's record in etcd | The NVM file would be written out on the wrong disk before etcd is asked, and mounts would enter the simulated logic |
| **A file beside the config** | It must be writable; if it is not, the daemon warns and goes on |

The note holds the mount point and the file system's id. It is written only if the data is on another mount than the note, so a local
cluster has none, and its folder can still be moved.

## What is refused

| The mount point is | The file system is | An NVM file is | Start |
|---|---|---|---|
| The same | The same | There or not | Goes on; an emptied disk recovers by itself |
| The same | Another | There | Goes on: some ids follow the device's number, and the disk's own marks judge the file |
| The same | Another | Missing | Refused |
| Another | Any | There or not | Refused: a file under a mount is an old one |

To say that the disk was replaced, the operator deletes the note, which the refusal names. We preferred that to an option, which could be left in a
unit and would then excuse every later start. Pool nodes share the code. `tests/mount_test.py` gives each start mounts of its own.

A node whose first start is on the bare folder has no note, and neither has one whose config lacks `mount_note`.
