# 2722. From the socket to the disk

## The problem

After the kernel and OpenSSL, a pool node copied each byte of a segment four more times: from a record to the message, within the message to strip its head, to a block, and to an aligned buffer for direct I/O. The last was on the disk's one writing thread, which so capped a node at about 3 GB/s.

## The choice

Once a sixteenth of a long message has arrived, the connection asks the server where its segment begins. If it is a put that a host carries, the rest is decrypted straight into a page-aligned buffer. The blocks are slices of that, and the disk takes them from there. Only the first sixteenth, and a last block that needs padding, are copied.

The sixteenth keeps an older rule: memory follows the bytes that have arrived, and never a length that the peer claims.

Relayed puts and repairs keep their data in the request, because they are signed, passed on or mended. They are copied into aligned blocks on their connection's thread, so the writer copies nothing for them either.

A segment of 1 MiB or more gets a buffer in huge pages, and up to 64 of those are kept for reuse. A node that has seen a storm so keeps up to 256 MiB.

The default number of threads now rises with the cores to 26, where it stopped at 14. Thirteen receive segments, in place of seven.

## Figures

On processes, on a machine with a load of 50 to 120, where the disk held a node to 60 to 180 MB/s. So the fixed costs of a commit weigh ten times as much as they would at full rate, and only the ratios mean much.

| ns for each stored byte | The disk's writer | The whole node |
|---|---|---|
| Before, two runs | 0.70; 0.86 | 4.85; 6.06 |
| Fan-out, and written in place | 0.30; 0.41 | 2.60; 3.37 |
| The same with [bounded writes](2723-reads-beside-long-transfers.md), three other runs | 0.37; 0.43; 0.68 | 2.66; 3.13; 3.62 |
| And huge pages, at the same moments | 0.33; 0.28; 0.46 | 3.10; 2.67; 2.89 |

All but the last run of the last two rows include the probe's reads. Without those, the final code took 2.1 to 2.5 ns in five runs at 130 to 360 MB/s a node, with 0.18 to 0.30 on the writer and 0.22 to 0.33 on the loop. **That misses the target of 1.2 ns, and of 0.125 for any one thread.**

On a quiet machine, with the probe's reads and without huge pages, two runs each:

| ns for each stored byte | The node | The writer | The loop | The busiest receiving thread | MB/s of two nodes |
|---|---|---|---|---|---|
| Before | 3.24; 3.30 | 0.35; 0.37 | 0.17; 0.19 | 0.71; 0.71 | 1,222; 1,097 |
| After | 2.01; 2.07 | 0.19; 0.20 | 0.16; 0.17 | 0.19; 0.20 | 1,580; 1,423 |

So the first thread would now cap a node at 5 GB/s, where it was 1.4. The bare disk took 5.1 to 5.7 GB/s in long writes from huge pages, and 2.5 to 2.7 in writes of 256 KiB. **Intake is 27% of the first and 56% of the second, against a target of 80%.**
No thread is over a sixth busy, so the nodes wait. The likely cause is that a commit's writes and its two syncs follow each other, with 1 MiB in flight. That was not traced on the quiet machine. On the busy one, the writer spent 39% of its time waiting for writes, and 35% in syncs.

In a profile before huge pages, the receiving threads had 62% of a node's samples: OpenSSL 16, the kernel 22 (of which 8 were wake-ups), the two checksums 9, and OpenSSL's two copies 8. Page faults and the allocator were down to about 2.
The checksums are bound by memory, since a segment has left the cache by the time it is whole. Summing each record as it is decrypted would save about half of that, but the connection would have to know of blocks.

## Options that were not built

| Option | Why not |
|---|---|
| An `operator new` that aligns every long string | It removed only the writer's copy, and changes every allocation of every program |
| A head that the sender pads to a page | Hosts of 0.3.0 do not, and the data would still have to leave the request |
| Separate all segments from their requests | Repair, the scrub and the signatures all read the request's data. In a storm, repair is a twentieth of the bytes (paper) |
| TLS in the kernel | This machine's kernel has none |
