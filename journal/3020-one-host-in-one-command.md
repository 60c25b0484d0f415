# One host in one command

## The problem

Linux's swap takes one command. A production host of ours took eight steps of `docs/deployment.md`, even for one machine: `init` with four options that undo defaults meant for benchmarks, two folders copied by hand, a bind mount, a device name that survives a reboot, and two units. `plan --pool-nodes 0` was refused. `up` is one command, but restarts nothing and locks no memory.

## What runs

| Option | Verdict |
|---|---|
| A host that keeps its records in a file, with no etcd | On paper. It is a second recovery path beside the one that the simulator and the campaigns have judged. Swap disks need etcd to vouch for their writes |
| `up` under a unit of its own | On paper. It would need restarts, the watchdog, `reload` and the mount check again, all of which the units have |
| **The packaged units: one host and one etcd member, on 127.0.0.1** | Chosen. Nothing new runs. A sole member already starts unaided after a power cut. It costs one more service, and the package `etcd-server` |

## Making it safe to repeat

Three things must never happen twice: a host's secret being drawn, `etcd-member.first-start` being copied, and a drive being taken for blank.

| Option | Verdict |
|---|---|
| `init`, then copy each file that is missing | On paper. A repeat would copy `first-start` again after the member had deleted it. `init` also refuses the files of an interrupted run, rightly, since it cannot know that no node has used them |
| A note of the steps done | On paper. Each step needs an order with its note |
| **Fill `/etc/.tierswap-draft`, sync, and rename it over the empty `/etc/tierswap`** | Chosen. The kernel refuses the rename if anything is there. Before it nothing can start, since the units' condition is their config. After it the command writes no file |

`/etc/tierswap` is then both the cluster's folder and each node's, so no command needs `--cluster`. The price is that `/etc/tierswap` cannot be a mount point or a link.
`setup_test` kills the command at every third `rename` and at its first `syncfs`, and repeats it.

Since the rename cannot be taken back, whatever the daemon would refuse is tried before it. A folder gets a 1 MiB NVM file through the daemon's own code, which finds FUSE, NFS and `data=journal`. The daemon accepts tmpfs for tests; `setup` does not.

## The drive

The daemon's own check was not enough. It accepts a drive with tierswap's mark and leaves the verdict to the journal, and it reads only the part in use and the last MiB. `setup` opens the drive exclusively and read-only, and reads all of it.

| Option | Verdict |
|---|---|
| Look for signatures, as `blkid` does | On paper. It misses a raw guest image, or an encrypted volume without a header |
| Check both ends, and leave the rest to the daemon | On paper. It halves the wait. But a refusal would then come from an enabled service, which reads the drive again at each restart, and takes it on the day that somebody zeroes it for another purpose |
| **Read it all first** | Chosen. The daemon reads its part again: on paper, 10 minutes for each TiB at 3.5 GB/s, once |

The config gets the drive's name from `/dev/disk/by-id`, or else `by-partuuid` or `by-path`, since `nvme0n1` follows the order of probing.

## The folder

The host's unit insists on a mount, so `setup` writes a mount unit that binds `FOLDER/host`. We chose a unit over a line in `/etc/fstab`, because a file of our own is replaced atomically, and a failed line there stops the whole boot. The subfolder lets any folder be given, such as a drive's root. A folder that does not exist is refused, or a typing error would put the pages on the system's drive.

A unit in `/etc` overrides what systemd generates from `/etc/fstab`. So `setup` refuses if the operator has a mount of their own for that folder that is not mounted.

The default size is the machine's memory, less a sixteenth. On paper a full host at 1.6x has quotas of 0.7 times its memory, and 94% of NVM backs quotas, so that leaves room up to 1.8x.

## `plan`

It already used the host's formulas for the quota, the index and the backing. It still missed one limit: it fitted 300 VMs on a host that has request buffers for 256. It now knows that, and takes `--pool-nodes 0`. `plan_test` adds VMs to a real host without a pool until one is refused, and `plan` must name the same number.

## What we got wrong

`std::filesystem::copy` of a folder copies nothing, and reports success, if any option but `recursive` is given. The first build installed a folder without configs. The test found it.
