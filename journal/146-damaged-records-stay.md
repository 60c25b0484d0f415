# Damaged records stay

**Problem.** [120](120-a-read-that-fails.md) kept a record that could not be read, but still gave up one whose bytes were wrong twice, and let a pool node drop its last copy after 20 s of failed reads.
[A wrong secret](145-the-wrong-secret.md) showed that wrong bytes prove nothing either: the fault may lie in a key, a cable or a controller. The rule now is that no error ever removes a copy.

## Every place that drops data or calls it lost

Recovery after the loss of a disk, and a pool node's catch-up, have entries of their own.

| Place | Acts on | Verdict |
|---|---|---|
| The cleaner's `rescue` | Wrong bytes, twice | **Marked the page lost. Now the record stays.** Nothing but recovery marks a page lost any more |
| Repair's `give_up_copy` | Two other holders, counting those with the same bad blocks after 20 s | **Dropped the only real copy. Now both must be whole** |
| A drain | An empty store | Follows from repair. It now says how many segments it waits for, and names `pool rm --force` |
| The compactor | A segment with no live record | Never dropped a bad record. But one unreadable sector pinned its segment even after the record there was freed; records are now read one by one in that case |
| The cleaner, and `Vm::lend` | A copy of a page that is in its guest's memory | Safe, damaged or not: the guest has the page |
| `page_reader`, `PoolReader` | Reads that fail for 2 s, or three wrong answers from every node | They answer `lost`, and change nothing. The next read tries again |
| The scrub | A peer's block with the right checksum | Overwrites a bad block only with that. It retries for ever |
| A repair's holes | A block that no node can read | The new copy has zeros there, and the right checksum. The old copy stays, and mends the new one later |
| Repair's dead segments | A catalog of the owner | A proof, not an error |
| The surveyor, and the catalog keeper | A segment that the owner's published catalog does not list | Likewise |
| The uploader, and the forwarder | A failed upload | Its name was never in an index, and its pages are still where they were |
| The pager, on a prefetch that fails | | Forgets the attempt |
| The pager, on a fault that fails | `lost` | Stops the guest, which is the only error that a load can be given. It frees nothing |
| The pager, on a guest that hangs up or is refused | The guest's lock being free | Frees its pages only once the process has ended, when nobody could ask for them again |
| The sweeper | The guest's own notes | Frees what the guest has freed or overwritten |

Two of these are weaker than the rest. A stopped guest exits, so a read that fails for over 2 s still ends a memory guest, and its pages go with it; waiting instead would hang it without a word when the page is really gone.
And the lock is a file in the runtime folder, so deleting that folder under a living guest looks like a reboot. The runbook forbids it.

## Keeping the damage small on a host

| Option | Space for one bad record | |
|---|---|---|
| Copy the bytes as they were read | The record | Destroys the original if the read was wrong. On paper |
| Set the extent aside, as before for unreadable records | An extent, up to 2 MiB | 256 scattered bad sectors could take a small host's whole tier. On paper |
| **Reopen the extent, and write around the record** | 4 to 12 KiB | Chosen |

The cleaner moves the rest as usual. The log then takes the extent back as a list of gaps, and uses it before any free one. Whole 4 KiB blocks are skipped, since a device may rewrite a block to change a sector.
Nothing new is stored: after a restart the extent is an ordinary full one, and the next cleaning finds the record again. Each cleaning also tries the record again, and moves it if it has come right.
An extent with no useful gap is left alone for 2 s, as before. In a test with a bad record at the start of over 30 of a tier's 63 extents, 800 overwrites all succeed and every page comes back.

## In the pool

A segment with a bad live record stays whole, which costs its garbage: at most one segment, on two nodes. Two guesses were wrong here, and the simulator showed both.

| Tried | Result |
|---|---|
| Pass over a damaged segment for 60 s | 11 of 6,000 seeds refused writes after the sectors had come right. A loop of its own now retries such segments, so they neither wait long nor hold up other compactions |
| Move the good records, and leave only the bad one | This frees nothing, and spends the reserve that compaction borrows from. One of 4,000 seeds then refused a write. Now all of a segment's records move, or none |

A node whose copy has holes from a repair cannot tell them from blocks that went bad later, so its drain waits too. That errs on the safe side.

**The simulator** makes sectors of local records, or of every copy of a pool segment, fail or read wrong for up to 30 s. Errors are excused during that time only. It also found, in 3 of 4,000 seeds,
that recovery gave up a segment whose summary could not be read just then.
