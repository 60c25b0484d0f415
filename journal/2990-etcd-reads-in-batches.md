# 2990. etcd's reads in batches

## The problem

Twelve thousand VMs took 189 s to start, which is 65 a second ([2753](2753-four-hundred-hosts-on-eight-nodes.md)). Kestrel's storm starts 3,000 in one second. Reading the code gave three causes, which multiply:

- An admission makes nine calls in a row: six reads and three swaps.
- Whenever a VM became memory, its host read all of its VMs again, one call each, and admitted nothing meanwhile. The slower the admissions, the more often that happened for each.
- A member confirms every answer with another, so a read costs two calls of etcd's JSON gateway, and a swap three.

## Options

| Option | |
|---|---|
| **A host copies only the VM that has become memory** | Chosen |
| **A supervisor puts the reads that wait into one transaction, and lets equal lists share a call** | Chosen. Confirmations are reads too, so only the swaps themselves remain single calls. A read never joins a call that has begun |
| Put swaps into one transaction too | Not built. Several keys would share a revision, which the checks of the log and the database would have to follow |
| Cache the era and the roster | Rejected: their readers rely on a fresh answer |
| Admit a host's waiting VMs together | Not built. It is what the storm needs, and a redesign of admission |

## What it gains

On separate machines, one run each. The two changes were not measured apart.

| | Before | After |
|---|---|---|
| 3,000 VMs on 100 hosts, on the same machines, with the hosts' own starts | 35.0 s | 17.1 s |
| 12,000 VMs on 400 hosts, on different machines; memory guests before, and swap disks after | 189 s | 56 s |
| 30,000 VMs on 1,000 hosts, with members of eight cores | | 120 s |

**That is 175 to 250 VMs a second, and still far from 3,000.** A host takes about half a second for each VM. The last one spent 72% of its waits on etcd, and 48% on etcd's reads. A read now waits for the batch before it on two members in turn, so it is cheaper but not quick.
The next steps are fewer calls in a row, by reading the era, the roster and the check in one, and then admitting several VMs at once. Beyond that the proxy's one thread is the limit ([bugs/2995](bugs/2995-a-thousand-hosts-after-a-power-cut.md)).

On one busy machine the comparison showed nothing, since etcd's syncs waited for the shared disk.
