# 2722. From the socket to the disk

## The problem

After the kernel and OpenSSL, a pool node copied each byte of a segment four more times: from a record to the message, within the message to strip its head, to a block, and to an aligned buffer for direct I/O. The last was on the disk's one writing thread, which so capped a node at about 3 GB/s.

## The choice

Once a sixteenth of a long message has arrived, the connection asks the server where its segment begins. If it is a put that a host carries, the rest is decrypted straight into a page-aligned buffer. The blocks are slices of that, and the disk takes them from there. Only the first sixteenth, and a last block that needs padding, are copied.

The sixteenth keeps an older rule: memory follows the bytes that have arrived, and never a length that the peer claims.

Relayed puts and repairs keep their data in the request, because they are signed, passed on or mended. They are copied into aligned blocks on their connection's thread, so the writer copies nothing for them either.

The default number of threads now rises with the cores to 26, where it stopped at 14. Thirteen receive segments, in place of seven.

## Options that were not built

| Option | Why not |
|---|---|
| An `operator new` that aligns every long string | It removed only the writer's copy, and changes every allocation of every program |
| A head that the sender pads to a page | Hosts of 0.3.0 do not, and the data would still have to leave the request |
| Separate all segments from their requests | Repair, the scrub and the signatures all read the request's data. In a storm, repair is a twentieth of the bytes (paper) |
| TLS in the kernel | This machine's kernel has none |
