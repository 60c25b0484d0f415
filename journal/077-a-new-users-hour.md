# Trying it as a new user

In a fresh Debian 12 root from debootstrap, with empty package lists, a bare clone, and a user who has only `sudo`. The
machine had 32 cores and a load average of 60 to 240 from other work, so the times are on the slow side.

| Step | Result |
|---|---|
| `make demo JOBS=12`, installing and building included | 3 min 17 s |
| `make demo-vm` | 2 min 35 s; with `sudo`, which adds the paged guest, 2 min 41 s |
| The README's steps by hand, in 80 x 24 terminals | As written |
| `make test JOBS=8` | 794 passed, in 13 min. Tests that need privilege (paged QEMU, cutting the network) were skipped |
| `make deb`; install, upgrade, purge; the manual; completion | Worked; `systemd-analyze verify` had no complaint |

The units were also run for real, in a second fresh root booted under QEMU with nothing but the package, `etcd-server` and
`qemu-utils`. `init`'s files were copied as the deployment guide says. Each unit was restarted, the host daemon killed, the package installed
again (which restarted nothing), and the machine rebooted. A VM's pages read back right before the reboot and after it.

What got in the way:

- `make demo-vm` installed every package of the tests, Prometheus among them, whose service Debian starts. It now adds only QEMU and Python.
- Without root, it left out the paged guest and printed only an "s". It now says why.
- There was no way to add a host to a cluster. `host add` is the daemon's own command with a verb, to match `pool add`.

Left as it is: installing `etcd-server` starts Debian's own etcd. Stopping a service on someone's machine is not for a Makefile, so the README says how.
