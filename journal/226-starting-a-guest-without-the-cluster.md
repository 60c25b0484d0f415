# Starting a guest without the cluster

## The problem

`tierswap run` found its VM by asking every host for its status, once, over TLS and with the operator's key. A host that had not answered within 10 s counted as one without the VM.
When 600 guests on 20 hosts started at once, that made 12,000 handshakes, and 400 to 550 admitted VMs were told that they did not exist.

## Options

Only the last was built.

- **Read the VM's record in etcd, and then ask its host.** A guest could not start without etcd, and every hypervisor would need a key.
- **Have the daemon keep a file for each name.** It needs no request at all. But after a reboot the files are missing until the shard serves, so a missing file proves nothing.
- **Ask the daemon over a Unix socket. Chosen.** The file's permissions are the credential, as for the VM's own sockets. The daemon says "no such VM" only when all of its shards serve.
  Any other outcome, such as a refused connection, a hang-up or a recovering shard, makes `run` ask again, without a limit.

The hosts of a trial cluster share one machine. There `run` asks each at once and takes the first that has the VM, so a paused host delays no other's guests.

The daemon could also die between its answer and QEMU's attaching the RAM, which ended QEMU. The first attachment now waits, as every later one did.

## Measured

All 600 guests start; on a shared machine with 26 cores, the last had ended after 2.0 s.
