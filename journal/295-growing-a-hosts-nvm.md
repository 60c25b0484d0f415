# Growing a host's NVM

## The problem

A host's `nvm` was fixed once its file existed. An operator who added NVM had to migrate every guest away, or lose their local pages.

## Options

| Option | Trouble |
|---|---|
| Grow while serving (on paper) | Admission, the cleaner and the journal's reserve all take the size once, at the start. A restart already costs guests only a pause |
| Add a second file (on paper) | Every offset would need a file's number, and two files can be rolled back apart |
| Copy the pages into a new file (on paper) | It needs room for both, and guests wait for the whole copy |
| **Extend the file at the next start. Chosen** | Guests wait while the new part is written with zeros |

No format changes. A page's location names an extent and an offset in it, so the file keeps the size of its extents, which the superblock already records, and the new extents are simply free.
A file of 512 MiB or more has the largest extents anyway. A smaller one may grow until a new file's extents would be eight times as large; beyond that, admission would overestimate its room.

## Crashes

The file is extended and synced first. Until the start has rewritten the superblocks, the third copy is missing from the new end, and the first two still describe a smaller disk, which is accepted.
So a crash at any point leaves a file that the next start extends further or takes as it is. No new extent is used before all three copies have the new size, and a smaller size is refused from then on.

Pool nodes do not grow, because the pool grows by adding nodes.
