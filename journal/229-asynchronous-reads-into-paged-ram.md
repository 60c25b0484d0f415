# Asynchronous reads into paged RAM

## The problem

[Journal 160](160-direct-io-into-paged-ram.md) made `aio=threads` safe, by reading into a private buffer, and refused `aio=native` and `aio=io_uring`. Clouds usually ask for one of those two.
A bounced read must be copied into place before QEMU hears that it is done. But QEMU reads both kinds of completion straight from a ring in memory, so there is no call to hook at that moment.

## Options on paper

- **Tell the pager which pages are pinned,** or let it wait for all I/O that began before it protected a batch. Either needs to see completions too. It also lets a slow disk hold up eviction, and must survive a restart of the daemon.
- **`UFFDIO_MOVE`,** which refuses a pinned page. It needs anonymous memory, and Linux 6.8.
- **Rewrite `aio=` on the command line.** A hot-plugged disk never passes there.

## What we built

The library decides when a completion appears. For libaio it provides the ring of events itself, and the kernel's AIO stays refused. For io_uring the ring is real, since QEMU also polls its descriptors through one.
A read there becomes a no-op without a completion, and the library later posts the result with `IORING_OP_MSG_RING`. The seccomp filter refuses a submission that has not passed the hooks.
So no page of the RAM is ever pinned for writing, and the pager needs to know nothing.

We built two ways to do the reading. In one, the caller submits to a private io_uring, and eight threads copy (26fb601). In the other, each request blocks one of up to 64 threads.

These are random direct reads of 4 KiB into 32 MiB of RAM, by a small program that uses libaio as QEMU does. Each figure is the median of five interleaved runs.
The machine was overloaded, and single runs were up to twice the median or half of it. Through liburing the order was the same.

| | Reads a second, 1 in flight | 32 in flight | CPU for each read, 32 in flight | 32 in flight, with 20 MiB resident |
|---|---|---|---|---|
| Without tierswap | 5,800 | 89,000 | 3.8 µs | |
| A private io_uring | 3,600 | 53,000 | 12 µs | 31,000 |
| **Threads. Chosen** | 6,500 | 44,000 | 27 µs | 22,000 |

We had expected the private ring to win everywhere. It wins on a deep queue, but a lone read passes through one more thread. We kept the threads for three other reasons. They are less code.
They let `aio=native` work on a host that has disabled io_uring. And eight copies that wait for the pool would stop every completion of the ring, writes included, where it takes 64 to stop the threads.
A guest that needs 100,000 reads a second would be a reason to look again.

To show that the tests can fail, we let the reads go straight to the RAM. All three of the new tests then found wrong bytes.
