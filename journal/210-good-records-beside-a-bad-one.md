# Good records beside a bad one

**Problem.** A pool node has one checksum for each extent, of 16 to 128 KiB, and a record takes about 4 KiB or less. When the last copy of an extent failed its checksum, repair sent zeros in its place.
The intact records in that extent then had one copy, while `status` said that everything had two. An outside test spoiled 40 blocks of 4 KiB on one node while another lost its disk, waited for repair, and emptied the first disk.
That lost 35 more pages. `UnmendableSegments` in `tests/bad_block_test.py` does the same.

The wrong guess, in [146](146-damaged-records-stay.md), was that a block which fails its checksum is worth nothing. A pool node cannot tell, since only the host can authenticate a record.

| Option | Verdict |
|---|---|
| A checksum for each record, on the pool node | The node would have to parse segments, and its index would grow by 4 to 32 times. On paper |
| Let the host move the good records | Repair must work while the host is down. 146 also found that it spends the compaction reserve. On paper |
| **Copy the block as it reads** | Chosen. Only an unreadable sector becomes zeros. The copy still carries the checksum of the right bytes, so it is mended if they turn up |

## What counts as a second copy

Two damaged copies counted for each other if the same extents were bad. That is wrong too: if one has a bad first sector and the other a bad last one, each has the only good copy of some record.
Nodes now compare a hash of what their bad extents hold. Copies that differ each get a partner, and count in `single_copy_bytes` until they have one.
We could merge such copies, by trying each combination of differing sectors against the checksum. That takes two faults in one extent to matter, and four copies lose nothing either, so we did not.

Nothing used to make a node ask again when damage was found later: its belief in a partner lasted until that partner restarted or gave up a copy. A change of damage now raises the inventory version.

Those extra queries could make needless copies, which are kept for as long as the damage lasts. Two rules prevent that.
A node that receives a damaged copy knows its damage at once, where it used to deny having the segment until it had read it back.
And a node that finds its own damage only as it reads a segment for copying asks its peers again first, since one of them may have the same.
