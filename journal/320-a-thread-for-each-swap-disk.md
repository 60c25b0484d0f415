# A thread for each swap disk

## The problem

Since a host has one shard ([241](241-one-owner-for-each-host.md)), one loop did the socket I/O, compression and encryption of all its swap disks. That loop was full at a third of nbdkit's reads.
In `burst` with NBD guests it stalled the guests 21 to 33% of the time, while most cores were idle.

Figures are from virtual machines of 8 cores. Those differ by a factor of two, so only figures in one row or one table can be compared.

## Where the sessions run

In each design, sessions use the seams that memory guests have, `DirectReader` and `BatchWriter`. A turn's pages are packed or read where the session runs if they are at most 16, and otherwise on the workers.
The designs were switches in one build, which was not kept. Each cell is one run of `tests/fio_rows.py`.

| Thousands a second | Write 8 x 16 | Read 8 x 16 | Stall in a shortened `steady` |
|---|---|---|---|
| On the shard's loop, with workers | 110 | 166 | 1.9% |
| On one other thread | 83 | 157 | 2.0% |
| On two threads that the VMs share | 125 | 285 | 2.2% |
| On four | 141 | 497 | |
| **On a thread for each VM. Chosen** (2fce1f7) | 129 | 514 | 2.1% |
| nbdkit | 63 | 362 | |

Workers alone gain nothing, since the socket and the coroutines are most of a read. Shared threads stalled guests no less, and a read from a real disk blocks its thread, so one VM would hold up another.

The shard's loop still accepts a client and shakes hands, so the check that a VM is not both a disk and memory needs no lock. The thread awaits the rest through `RemoteScope`, which starts and cancels tasks in order.
So a closed connection's write still cannot land after a later one. The simulator runs `SwapDisk` and `DiskPages` in the fairness test, and its seeds now race direct reads against changes. ThreadSanitizer found nothing.

## What it gains and costs

| | Before | After |
|---|---|---|
| `burst`: stall | 32.8%, 21.3% | 6.8%, 8.3% |
| Reads 8 x 16, thousands a second | 66, 63, 66 | 281, 298, 307 |
| Durable writes 8 x 16 | 54, 57, 54 | 64, 77, 67 |
| One VM's compressible writes, at depth 128 | 94, 98 | 143 |
| One VM's reads, at depth 128 | 265, 254 | 293 |
| Reads at depth 1 | 24, 24, 22 | 22, 25, 19 |
| Writes at depth 1 | 2.9, 3.0, 3.6 | 2.9, 3.0, 2.8 |
| CPU for a request at depth 1 | | Twice as much, since two threads poll |
| **Shortened `steady`: stall** | 1.3% | 1.7%, 1.8% |
| The same, on a machine too slow for it | 11.2%, 10.8% | 10.3%, 11.5%, 10.0% |
| **`smoke`: stall** | 6.8%, 6.3% | 8.7%, 8.1% |

**At light load, a swap disk's guest stalls more than it did.** One loop that all guests kept busy never slept. Now a read often has to wake its VM's thread, which is slow on these machines, and a write wakes two more times.
We accept that because the loss is a quarter to a third, and the gain in a burst is three or four times. Memory guests are not affected.

| Tried against that loss | Stall in the shortened `steady`, where the old design had 1.3 to 1.45% |
|---|---|
| No polling on the VM's thread | 2.1% |
| Polling for 50 µs, or 250 µs, after a read | 2.0 to 2.1%; 1.9% |
| Polling for the shard's 1 ms | 1.85% against 1.2% in the whole `steady`, with 1.7 times the CPU |
| Asking the pool from the VM's thread, as a fault thread does | No change, so it was removed |
| Leaving all compression to the workers | 1.95%, against 1.7% without that |
| **Reads go before compression and before the choice of prefetches; the shard hears of them every 5 ms** | 1.7 to 1.8% |

A short poll suits thirty guests, but raised `smoke`, which has two on each host, from 3.3% to 4.2%. So the sessions share the time: each polls for 1 ms, or for less if there are more sessions than half of the cores.
The remaining idea is to serve a VM on the shard's loop until it becomes busy. Its sessions would have to move between threads while requests are in flight, and we did not build that.

## Durable writes are 1.5 times qemu-nbd's, not three

They are as fast as at 80f2025, which did 62, 63 and 66 thousand beside the 64, 77 and 67 above. No thread is full any more: the shard's loop is 69% busy, the file's writer 27%, and each VM's thread 16%.
With 128 writes in flight, the rate is set by the time that one takes. It waits for the commit under way and for its own, and the loop appends and applies each commit's pages between those syncs.
Three times qemu-nbd would leave 0.9 ms for all that, on a machine where a lone write takes 0.3 ms. [111](111-durable-writes-again.md) found 3.3 times to be this kind of disk's limit for four bare writers.

We tried the five designs above, and waking the other thread once for a whole turn. That cut those wake-ups from 13% of the loop's time to 9%.
The rest of its profile is flat: 10% appends records, and 8% applies them to the index.

## Wrong guesses

- We blamed the light load's loss on the two extra wake-ups of a read from the pool. Removing them changed nothing.
- The first version told the shard of each read at once. Waking that loop made a lone read take 42 µs instead of 25.
- It also lost two orderings of the old code, so a fault waited for the compression of the write that made room for it.
