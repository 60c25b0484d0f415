# 351 A pool node's long turns

## The problem

`tierswap sim full-node` showed one callback of 5.6 s when a node with 3 million segments started. We also read the rest of the node for work in proportion to its segments, or to one host's.

| Work | What we did |
|---|---|
| The start claimed every extent, and listed every segment | It yields after 1,024 segments, and after 131,072 extents |
| The start gave each segment an entry that said "partner unknown" | Removed: a missing entry says that |
| The start searched all segments for their owners, and again for holes | Removed: the store knows the owners, and the state keeps the few segments with holes in a set |
| Storing, sending or checkpointing a whole catalog | It goes in parts ([350](350-catalogs-in-parts.md)) |
| Freeing a catalog that was replaced, or whose host was retired | Each later change frees a little of it |
| Listing a host's segments | In pages of 4,096 names |
| Repair's passes, the scrub, catching up, and dropping a retired host's segments | These yielded already |

Slicing every pass would have been the smaller change. We removed three of them instead, because a restart's whole length matters too: after 10 s the other nodes begin to copy.

## Figures

The longest callback, in ms. The first two columns have 600,000 segments of 80 hosts on each node, and the last has all of them from one host, whose catalog is then 90 MB.

| | Before | After | After, one host |
|---|---|---|---|
| Storing the catalogs | 16 | 3 | 3 |
| Replacing them | | 2 | 3 |
| Each host lists its segments | 5 | 3 | 1 |
| Restarting | 969 | 7 | 11 |

With 3 million segments, the restart's longest callback is 13 ms, and the longest of any phase 26 ms; see [Scale](689-figures-before-the-fixes.md#a-full-48-tib). We have not found out why those are above the figures here.

## A mistake that the measurement caught

The first run with the new code had callbacks of 220 and 255 ms. Catalogs that waited to be freed were kept in a vector, and growing it copied them, because their type's move could throw.

## A refusal that a changed test exposed

The new timing made one scripted test refuse a write in a pool that was 84% full. Uploads to a node that had just left stayed open for their 10 s, and the host counted them against the room of their partners.
It now counts an upload only while its first node takes writes.
