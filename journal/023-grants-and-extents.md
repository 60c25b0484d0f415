# Credit is a promise, not a ticket; extents are small

Both choices were made on paper.

## Taking credit back

A needy host must not starve behind credit that others hold and do not use. Leases would return it, but need clocks and a wait. Asking the holder
fails when the holder is down. Since the node that grants is also the node that checks each put, it can simply cut the spare part of anyone's
grant, and grant a put on the spot. A host with stale credit loses one round trip at worst, and no swap-out waits for a grant while space is free.

Only a floor and a limit are written down. What is in use is granted by definition, and follows from the segments, so a put that outgrows its limit needs no second record.

## Laying segments out

| Option | Trouble |
|---|---|
| One slot of the largest size | Segments run from under 1 KiB to 4 MiB |
| Contiguous runs | Fragmentation would need a cleaner, and its writes, on a node that never changes a byte |
| **Any free extents, 16 to 128 KiB** | Half an extent wasted for each segment; 8 bytes of index for each extent |

At 128 KiB a segment the waste is 6%, and at Kestrel's 4 MiB in 128 KiB extents 1.6%. A full 6 TiB node has 400 MB of extent lists. The extent is also the unit
of checksums and of mending, so two copies that are bad in different extents heal each other.
