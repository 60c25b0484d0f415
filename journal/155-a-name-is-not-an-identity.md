# A name is not an identity

## The problem

An outside check removed the VM `web1` under a running QEMU, and added `web1` again for another tenant. The old QEMU, started with the options that we print,
reconnected to `web1.nbd`, read the new tenant's page and overwrote another. We had given each VM a random id so that a new one inherits no pages and no key,
and had tested only that. Everything that a client or an operator held was still a name.

Memory guests were safe already, because their notes hold the id. Reading the rest for the same fault found three more cases:

- A `vm rm` or `vm set` that was delayed on its way to the host would act on whichever VM had the name by then.
- Removal erased the name from etcd before it changed the journal. A crash in between left the VM alive with its name free for another host.
- A daemon that was paused while it mirrored its VMs to etcd could overwrite the record of a later VM of the same name.

## Options, all on paper

| Where the id goes | Against it |
|---|---|
| In the NBD export's name | The URI's format is fixed, and a client may ask for the empty name |
| In the socket's name, after the VM's name | A name has up to 64 bytes and a socket's path 107, which leaves 21 for the folder |
| In the socket's name, instead of the VM's name | An operator who lists the folder sees no names |

We chose the third: `vm-HOST-SHARD-ID.nbd`, about 27 bytes whatever the VM is called. There is no symbolic link by name, since a client would be given it sooner or later.
The host and shard let each shard delete its own stale files once it serves, with no lock and no knowledge of the others. It spares a lock file that a guest holds,
since deleting that stops the guest.

Requests to a host carry the id. Removal now changes the journal first and etcd last, so it can fail with the VM gone and the name still taken; the message says to repeat it,
and the host also puts it right by itself. Only adding a VM may replace a record that has another id.

The simulator now reuses names as soon as they are free. Of 2,000 seeds, 622 did so on the same host and 120 on another, and none found a fault. It has no sockets, so
`tests/vm_removal_test.py` checks those with QEMU's own reconnecting client.

## When a VM is in use

A connected client, or a held lock file, is easy to see. The hard case is a swap disk just after a restart of the daemon.

| Option, on paper | Against it |
|---|---|
| Count every VM as in use for some seconds after a start | QEMU reconnects only when its guest touches the disk, which may take days |
| A flag that stays set until a client has come and gone | A guest that ended while the daemon was down needs `--force` for ever, and an unrelated client clears the flag |
| Keep the clients' process ids in a file beside the socket | An id may be reused, or hidden by a PID namespace. Both only cause a needless refusal |

We chose the third. A process that hands its connection to another and exits is not seen after a restart, but such a connection is not made again either.
The check and the closing of the sockets run in one turn of the shard's loop, so no client can come between them.
