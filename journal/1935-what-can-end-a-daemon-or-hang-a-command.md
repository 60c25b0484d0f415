# What can end a daemon, or keep a command from ending

Testers kept finding single ways to abort a daemon. So we looked for the whole kind, in the host daemon outside its pager, the pool node and etcd's supervisor.

## What we tried

We listed every `ensure`, and every call that can throw. Then strace made 24 groups of system calls fail, each for 12 s, in a loaded cluster's host, one pool node, supervisor and peer proxy.

| Failing | Result |
|---|---|
| `epoll_ctl`, `clone`, `sched_getaffinity` | [N1930](bugs/1930-n1930-a-full-epoll-aborts-a-daemon.md), [N1931](bugs/1931-n1931-a-late-thread-aborts-a-daemon.md), [N1932](bugs/1932-n1932-unknown-cores-end-the-host-daemon.md) |
| A write or sync of the NVM | The node stops, and says why |
| New descriptors, sockets and their options, locks, `stat`, reads, `poll`, changes in the runtime folder | All lived, and served again |

Reading had missed N1932, which is neither an `ensure` nor an exception. The sweep missed [N1933](bugs/1933-n1933-a-failed-listing-aborts-a-host.md), which needs the first call to succeed.
With its runtime folder full, a host refused new VMs and kept a new guest waiting, and said why. The sweep hardly reached `io_uring` and `getrandom`. About 500 API requests and 10,000 NBD requests with extreme values found nothing.

## Why the other `ensure`s stay

| Those that say | Hold because |
|---|---|
| A commit, change or batch parses, and a mask is whole | A checksum has covered the bytes, and a later format is refused at the superblock |
| A page unpacks | This host packed it, and its record is authenticated |
| A struct has enough bytes | The caller checks the length, or passes a whole sector or digest |
| A page is within its VM, or is whole | The NBD parser checks each range, and the disk completes partial pages |
| A frame, superblock, batch, read or write fits; a page or segment is in the right state | These are our own invariants. We did not prove them; the simulator and the unit tests run them |
| OpenSSL works, and a peer has a certificate | The algorithms are fixed, and the handshake demands a certificate |

## What still ends a daemon

- A failed write or sync of the journal, on purpose: nobody knows what the drive then holds, and a start finds out.
- A failed allocation. Admission bounds what VMs can make a host allocate. We did not fail `mmap` or `brk`.
- A start that cannot get its first threads or descriptors. From reading, that is an uncaught exception.

## Commands

We ran 30 command lines with etcd, the host or the whole pool killed, paused, or with its syncs hung. All but one ended within 50 s. `every_command_ends_test` keeps most of that.
`tierswap run` waits for a host that is down or paused, on purpose, and says so. With a hung drive, a change names the host and points to `status`, but does not name the drive.
