# One ledger for each host

## The problem

Recovery had 24 mechanisms and 10 quorum rules, and a review could not show a host's start to be right. Every commit of a swap disk went to every pool node, so a larger pool carried no more hosts.
An overwrite of a pool page took a catalog round, a commit and a counter round, in series.

[`lab/spec/ledger.md`](../lab/spec/ledger.md) has the design. It was modelled before any of it was built.

## Options

| Question | Lost | Chosen |
|---|---|---|
| What makes a rebooted witness safe | It reads every host's epoch from etcd, and keeps a flag for each host that has written to it since. That needs eras that are ordered, and a rule for records sent before the reboot | The root names each witness with its boot id. A rebooted node is a new witness, so one swap in etcd covers reboots, losses, joins and drains, and a pool node decides nothing |
| An overwrite that the pool's failure catches after its commit | Undo it and note the refusal in etcd, as before. Or leave it unanswered, which breaks promise 3 | The root lists the dropped versions, and the write succeeds as a local one. The list is bounded, so the key needs no cleaning |
| What a drop names | Its slot, which a compaction or a refill changes | Its version |
| The quorum | Three always. A pool of three would send every write through etcd while a node is down, and a pool of two always | A majority for a head, and three for a drop |
| A dead host's set during a drain | The command rewrites it. The operator cannot authenticate a root | Nobody does. A host that has lost most of its witnesses needs an order |
| A failing witness without a successor | Drop it. A daemon that etcd has forgotten replacing could shrink its set to the two nodes that it reaches | It stays |
| Authentication of heads | A signature for each commit | A MAC under the host's secret. Nodes therefore never copy heads. Catalogs keep their signatures, and are copied |
| A disk that goes back with its marker | Nothing, as the third exception of the fault model allows. **Built:** a restart then served stale pages in 19 scripted cases that had passed | The disk notes where each run ended: 35 lines, in place of branches, labels and sent notes |
| Recovery from what 0.1.0 left | Keep its proof of a catalog, and its refusal notes | It hears every node, and needs an order. A disk that is current needs none |

## What the model found

Each is now a rule with a planted flaw.

- A recovery that never served took its last change from a head that had never counted. Its disk later passed for current, with a stale pool page. A recovered disk that is behind is now simply old.
- A returning disk showed an unanswered overwrite, after a recovery had shown the former page and then sent a catalog without its head.
- In a pool of two, a successor fenced one node. That lost its disk, etcd was restored, and the former daemon passed its roll call. A start now fences two.
- A drop on two witnesses and etcd, two lost disks, and a cold start on old disks gave a stale page. A root of an earlier era now counts as a lost witness.

## What the simulator found

- The lease was first waited out before the start's first commit. The former daemon woke, sent a head that never counted, and after a power cut the successor gave up a good disk: 2 seeds of 200. [419](419-the-lease.md) had met the same trap. The model misses it, since it excuses any loss once a copy of a disk has run.
- A start forgot that etcd had shown its disk to be old when etcd fell silent, and the marker then vouched for it.
- A node that answered pings and refused catalogs counted as in reach, so a wait for it never timed out.
- With independent changes in place of one queue, each waiter searched all of them. 200,000 frees took minutes.

## What it costs

- After a general power cut, or a cold start of etcd, a host that has rebooted waits for every pool node, for `pool rm`, or for `trust-disk`.
- A host that is down while most of its witnesses are drained or lose their disks needs an order, although repairs came in between.
- What only etcd has was at first not copied to the pool. [489](489-a-restore-that-nobody-announces.md) changed that.
- An overwrite of a pool page that is in flight when both etcd and the third witness fail gets no answer until one returns. It was refused before. In a pool of two, etcd alone is enough for that.
- A daemon that is put back with its memory, and passes the lost commit before it reaches anybody, is no longer found out. That is the third exception.
