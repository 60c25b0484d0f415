# 2991. etcd's folder stops growing

## The question

Every host rewrites its root about once a second, and VMs come and go. Does a member's folder level off?

## The measurement

One supervised member took writes for 48 minutes (processes, with its folder in memory). They were values of 900 bytes on 400 keys, and three keys for each new VM, which were deleted 12,000 VMs later.
That came to 843,000 roots, at up to 380 a second, and 70,000 VMs. The VMs are a day's worth if each of Kestrel's is replaced six times. The roots are only 2% of the 46 million that 400 hosts write in a day.

| After, minutes | 2 | 4 | 6 | 8 | 10 | 12 | 48 |
|---|---|---|---|---|---|---|---|
| The database and snapshots, MiB | 61 | 121 | 176 | 216 | 283 | 286 | 286 |
| The log, MiB | 109 | 184 | 245 | 245 | 306 | 367 | 367 |

**It stops after twelve minutes.** etcd keeps five to ten minutes of history and five files of its log, so the size follows the rate and not the time. The rate fell to about 300 a second later in the run, on a busy machine, which may hide a slow growth of up to a fifth.

At that size for each write, 400 busy hosts need about 400 MiB of database and 1,000 need 1 GiB, of the 2 GiB that etcd allows (paper). So about 2,000 hosts would need a shorter history. Nothing was changed.
