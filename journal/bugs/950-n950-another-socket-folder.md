# N950: A start with another socket folder frees a living guest's pages

Found by an independent tester of the operator's tools.

## How it showed

`runtime` or `sockets` was changed, which the runbook called harmless, and the daemon was restarted beside a memory guest. Within a second all of its pages were freed, and undoing the change did not bring them back.
Stopping `tierswap up` ended such a guest too, if the cluster's folder had a long name.

## Cause

A guest shows that it lives by a lock on a file in the socket folder. In another folder the daemon made a new file, and took the missing lock for a guest that had exited.
`up` keeps the sockets of a cluster with a long path in a short folder, and deleted that when it stopped.

## Fix

A note in the data folder names the last socket folder. The daemon refuses to start with another one while a VM in the noted folder is in use, and says what to do. That also covers libvirt's transient VMs, and the clients that `vm rm` looks for.
`up` leaves its short folder while a guest holds a lock in it, or a disk's client lives.

A second note lies beside the config, under its name with `.sockets` added, for a host that loses its disk at the same moment. Either note is enough.
If the second cannot be written, a spare note in shared memory takes its place, since no guest outlives a reboot. Its name comes from the config's path, with a random end so that no other user can take it first, and only a note of the daemon's own user counts.
A daemon that is given an empty disk, another socket folder and another config file has nothing left in common with the former one. That is how a replacement machine starts, and it is treated as one.

## Test

Three tests of `socket_folder_test.py` fail without the fix. The fourth shows that the folder can change once the guest has ended. The attack added two, of which `test_another_folder_is_refused_after_the_loss_of_the_disk_too` fails without the second note. `test_and_with_a_config_in_another_file` needs the first, and `test_also_if_no_note_can_be_written_beside_the_config` the spare one. The testers' scripts pass.

## Cost

One small file in a host's data folder, and one beside its config. With a read-only config folder, the second is in `/dev/shm` until the next reboot. A daemon that cannot write a note says so, and serves. To change the socket folder, the host's guests must be stopped.

## What failed

On paper: a record in etcd. A restart must not wait for etcd, and the folder of another machine means nothing on this one.

## Attack

Run: the first script; a symbolic link to the same folder and a trailing slash, which are accepted; repeated starts, a change there and back, and a living NBD client, which are refused. The three tests fail without the fix.
Found: stopping `up` still deletes its short folder if a living NBD client holds no lock, and `vm rm` then removes that VM without `--force`; that is mended. A host that has also lost its disk has no note, and starts with the new folder beside a living guest.
Only read: the first start after an upgrade has no note either.

The second note was attacked with real processes. Its test fails on the programs from before it. **Found:** if the config's folder is read-only, the daemon only warns, and after the loss of its disk it starts with another socket folder beside a living guest. With the same folder writable it is refused.
Only read: a note that is copied to another machine with the config refuses nothing, unless the folder that it names has a VM of this host in use there.

The spare note mends the read-only folder. It was attacked with real processes on a read-only mount, and nothing was found. Three starts left one note. After the loss of the disk, another socket folder was refused, whether the config was named by its full path, by a relative one or through a link to its folder.
A pipe, a link and another user's file under the note's name held up no start, and the folder could change once the guest had ended.
