# What `--force` may do

## The problem

`host rm --force` and `pool rm --force` destroy data and cannot be undone. The likeliest mistake is a wrong number: `host rm 13` for `host rm 31`. The option
says that the machine is dead for good, and the command can often see that it is not. These choices were made on paper.

## A host that answers

| Option | Consequence |
|---|---|
| Obey, with a warning | A typing error kills thirty running guests, and the warning comes too late |
| Refuse any host that answers | Safe, but emptying a host of thirty idle VMs takes thirty commands |
| **Refuse while a guest is attached** | No running guest is harmed by a mistake. An operator who means it stops the daemon, which names the machine a second time |

`vm rm --force` does cut off a guest, but there the operator has named that one VM.

## A pool node that answers

Without `--force` the command says to drain it. It does not start the drain itself: that can take an hour or stall for lack of room, and a command that fails
should have changed nothing. With `--force` it is removed, which lets an operator be rid of a failing node at once, unless it reports segments whose other
copy is out of reach. Those would be lost by the removal alone.

## A pool node that does not answer

The other pool nodes know which of their own segments lack a second copy, but not which segments they all lack. Only hosts know that. So each host reports the bytes of its live pages
of which no answering node is known to hold a copy, and the command prints those figures, and names the nodes that it could not ask. The figure is an upper bound when several nodes are
down. We considered listing the VMs too, but that needs a scan of every page table, 47 million entries on a full host, at each `status`.

`--force` goes ahead even when that figure is not zero. After two machines have died for good, there is no other way to a healthy cluster.

## The last two nodes

A pool of one takes no page, and its hosts cannot even overwrite the pages that it holds. Removing the dead half of a pair would therefore mend nothing, and would throw
away a disk that might yet be recovered. The command refuses, and says to add a node first. A new node needs no catch-up, so it joins while the dead one is still listed.

## Numbers

A number that neither etcd nor `admin.toml` knows is refused. Otherwise a typing error would retire, in advance, the machine that is given that number next year.
