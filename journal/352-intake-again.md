# 352 What limits a pool node's intake

## The problem

We want four threads to store three times what one does, or 80% of what the disk takes. [300](300-threads-for-a-pool-node.md) reached either only once, in single runs.

## Figures

`tierswap bench intake --threads N --seconds 3`, with two nodes and four senders on one otherwise idle 8-core machine. Each variant ran three times, in turn with the others. The cells give the median and the range.
The bare writers ran after each, and wrote between 2.2 and 3.6 GB a second.

| | MB/s a node, 1 thread | 4 threads | Share of the bare writers | Cores for 1 GB/s |
|---|---|---|---|---|
| **As it is** | 521 (504-525) | 1,011 (857-1,017) | 84% (67-93) | 2.3 |
| TLS in batches of 256 KiB, not 64 | 550 (526-703) | 999 (972-1,115) | 87% (76-89) | 2.3 |
| Writeback begins after each MiB, not at the sync | | 987 (896-1,143) | 74% (73-82) | 2.4 |
| The sender puts both copies, and nodes relay nothing | 663 (641-675) | 967 (963-1,032) | 75% (59-78) | 1.8 |

So the gain from four threads is 1.9 times, and the node reaches the disk's 80% by the median, though not in every run. With two senders, and so half as much in flight, it reached 55%.

A profile shows the machine 85% busy: the I/O threads take 40%, the senders 20%, the loops 13% and the files' writers 10%. On an I/O thread, the kernel's TCP takes 42% and AES 36%.
Three times one thread's rate would take nine of the eight cores, and more than the bare writers usually get, so this machine cannot show it.

## The choice

Nothing changes. The first two variants are within the noise, and larger batches made demand reads slower, by up to a third at the median.
The third is a different design, tried only as far as the benchmark needs. It saves a pool node a quarter of its CPU. But it doubles what a host encrypts and sends, where guests need the cores,
and a node would no longer know its partner ([061](061-forwarding-and-credit.md)). It is the one to return to if pool nodes' cores turn out to be the dearer ones.
