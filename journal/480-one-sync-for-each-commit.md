# One sync for each commit

## The problem

Each commit took two syncs: one for its data and frames, and one for the superblock that *seals* it. A swap disk's write took four in a row, on the host and then on the pool nodes.
The seal tells a replay that bad bytes in the last commit are damage, and not a torn write. A torn commit must be dropped, and a damaged one must not, or its pages would go back.

## The options

| Option | Outcome |
|---|---|
| Never drop a commit whose frames are whole | A power cut during an overwrite would turn an acknowledged page into an error. Not built |
| Seal late, and let others prove the sync meanwhile | Chosen |
| Tell damage from a tear by the end marker that a commit overwrites | It covers only a commit's first frame. Not built |
| Overlap two local commits | Reuse of gaps and the replay both rest on one commit at a time. Not built, so `local_reuse.pml` and the marker's layout are unchanged |
| Let the seal ride only every few commits | Three of a commit's six writes would go, about a fifth of a sync. It weakens the check for a disk that is replaced under a running host. Not built |

The seal rides with the next commit, or follows after 50 ms. Until then:

| The commit has | Its proof |
|---|---|
| A swap disk's change | The record in the pool or in etcd, which precedes the answer. A host without a pool has etcd's |
| A memory guest's pages | The rollback marker. A reboot takes both the marker and the guest |
| A move to the pool | None is needed: no space is reused before a later commit, or before the record |
| A move to local NVM, a change to a VM, a start, or a pool node's segments | It is sealed at once, as before |
| A pool node's catalog, fence or counter | Its two copies. Losing both in a power cut equals a disk that is a moment old, which a reboot is treated as anyway |

An operator who starts a host without any record is told if its last commit is incomplete.

## What we had missed

- **A torn successor undid a good commit.** Two commits can share a sector, and the first one's checksum covered the free bytes that the second fills. Those are now left out.
- **A move needs its seal.** We took undoing one for harmless, since the former record is still there. A scripted test showed that the former can be the bad one.
- **A daemon erased its own proof.** On finding a successor it erased the marker and halted, with its last commit unsealed. An independent check found that. It now seals first.

One case is left. If something else deletes the marker, the daemon is killed within 50 ms of a commit, and that commit is damaged, then the memory guests with pages in it are stopped, and lose their other pages too. They read nothing stale.

## Whole blocks

Linux reads a block before it changes part of it. A write of 1 KiB into an uncached block, with its sync, took a median of 192 to 241 µs, and 138 to 153 µs padded to the block (a Python loop, three runs each, on a shared disk).
So a write that ends in a free block is padded, unless the file is opened for direct I/O. The device gets that block whole either way, so the padding does not count as bytes written.

## What it gains

[Journal 471](471-where-a-durable-write-waits.md) has the figures, for both changes together: 1.3 times the writes of 0.1.0, at depth 1 from between 513 and 591 a second to between 690 and 717. We had expected nearly twice.
