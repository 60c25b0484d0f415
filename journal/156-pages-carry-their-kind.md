# Pages carry their VM's kind

## The problem

That a VM is a guest's memory was recorded in the journal, in the lock file and, up to a second later, in etcd. During an outage of etcd, a reboot with a lost disk took the first two.
The VM came back as a swap disk that held the guest's pool pages. A disk client would have read data that it never wrote, and the next guest was refused because the disk "holds pages".
We knew, and had listed it as not promised.

## Options, all on paper

| Option | Against it |
|---|---|
| The first guest waits until etcd has the record | A guest could not start during an outage of etcd |
| Nothing of the VM goes to the pool until etcd has it | Swap-outs would be refused while the pool has room |
| The catalog lists the VMs that are memory | Pool nodes must store and merge one more field, and it must be published before the pages |
| The top bit of each page's version says so | Versions start from a random point among 2^63, not 2^64 |

We chose the last. A recovery already reads every page's version, and a record opens only as its exact version, so the mark arrives with the page that needs it. It took four lines.
If no page survives, the VM may come back as a disk whose pages are all errors. Either kind of client can then take it, and neither is shown anything of the other's.
