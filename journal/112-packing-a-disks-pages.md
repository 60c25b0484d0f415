# A swap disk's pages are packed with zstd, on the loop

## The problem

`steady --guests nbd` should stall half as much as on nbdkit ([080](080-where-a-disk-guest-waits.md)). A read from DRAM takes the daemon 2 µs and the guest over 40, nearly all of it
system calls and its core's waking. Sending the reply costs the loop about 13 µs, in the same interrupt. So there is little to shed, but for the one read in eight that goes to the pool.

## What we tried

One host, no added latency, 20 s after the warm-up, on an 8-core VM. The ways were switches in one build, run in turn. nbdkit stalled 3.21% and 3.10% among them.

| | Mean stall, % | Wait p50, µs | Waits for the pool, thousands | MiB written |
|---|---|---|---|---|
| LZ4 | 1.42, 1.68, 1.58, 1.60 | 50 to 58 | 13 to 14 | 566 to 596 |
| **zstd on the loop** | 1.51, 1.51 | 58 | 7 to 8 | 459, 475 |
| And the reply's header sent before the page is unpacked | 1.45 | 52 | 8 | 464 |
| zstd on another thread | 1.47, 1.68 | 60, 65 | 7 to 8 | 417, 437 |
| And the header first | 1.60, 1.60 | 58, 60 | 8 | 430, 440 |

We expected the gain that memory guests had ([122](122-packing-harder.md)). But every read pays for the slower unpacking, and the stall is the same within the noise. It stays for
the wear, and for a pool that is further away than loopback. Writes come one or two at a time, so waking another thread costs the loop as much as packing does. The early header is not proven, and was not kept.

A page that follows one which did not shrink is tried with LZ4, so incompressible writes cost what they did.

## A wrong guess

In a flood there is no time for zstd, so a disk whose write has waited long for the loop goes back to LZ4 for 0.1 s. We first called 1 ms long (0c36d8a), and the gain was gone:
we think because guests fill their memory in bursts, and those pages then stay. By now the machine was far busier, so only the counts compare:

| Long is | Waits for the pool, thousands | Mean stall, % |
|---|---|---|
| LZ4 always | 13, 13 | 3.14, 2.53 |
| 1 ms | 12, 12, 13 | 3.86, 2.88, 2.31 |
| 3 ms | 12 | 2.92 |
| **10 ms** | 8 | 2.63 |

nbdkit stalled 4.10% and 4.03% meanwhile, and qemu-nbd 4.30%. So the aim is **at the line on a calm machine, 0.44 to 0.54, and missed on a busy one, 0.6 to 0.9.**
What zstd costs a few VMs that write compressible pages flat out was not measured.

## Wear in `pingpong`

With swap disks it wrote 4.33 bytes for each dirty one: the page itself 1.0, frames, padding and catalogs 0.43, demotion 2.03, compaction 0.68 and cleaning 0.19. So every page goes to the pool, twice,
before it is overwritten, as [082](082-wear-with-swap-disks.md) found. With no journal at all it would be 3.9, and the aim of 2.5 is the mover's to meet. At bf442b3 one run wrote 4.88, of which cleaning was 0.83.
