# 4100. Filling gaps off the loop

## The problem

A storm that finds no free extent writes into the gaps between live records ([240](240-reusing-space-in-place.md)). Its guests stalled 16 to 35%, and the host's loop was 85% busy.
The target is 5%, and 10% when the pool takes only 50 MB/s from the host. Emptying whole extents needs the pool, so this page is about the second case.

## Method

All figures are from processes on 22 cores of a shared virtual machine, on the benchmark's steady stand-in drive, **one run each.** No page was wrong, lost or refused.
The hypervisor stole cores at times, and that outweighs most changes: one program stalled 38% and 2.1% with the same settings. So trust the profiles and the counts more than the stall.

## The limit, on paper

Kestrel's storm is 200 MB of records a second. A gap is only found by reading its extent, and is written in whole blocks, which adds about 4 KiB to it.

| Share of a swept extent that it gains | Reads, MB/s | Writes, MB/s; thousands of requests | The stand-in drive is busy |
|---|---|---|---|
| 50% | 400 | 300; 24 | 40% |
| 30%, as late in `kestrel-aged` | 670 | 340; 34 | 57% |
| 15%, as in `kestrel-gaps` without its copies | 1,330 | 370; 41 | 93% |

So the drive allows the target while a sweep gains a fifth or more. The loop need only choose a place for each record, and touch none of its bytes.

**`kestrel-gaps` cannot meet the target with a slow pool.** It has 548 MiB spare, and its storm is 890 MB. The rest takes 6.3 s at 50 MB/s, and the trace lasts 3.8.

## Where the loop's time went

In percent of its time. Both profiles are of `kestrel-aged` with a slow pool, the first under a cap and the second with fixed limits. In them the host wrote 218 and 155 MB a second.

| | Before | After |
|---|---|---|
| Placing records (`PageWriter::append`) | 13 | 3 |
| Completing blocks (`Journal::persist`) | 12 | 0.2 |
| Finding gaps, and copying their edges twice over | 8 | 0.2 |
| All copying | 17 | 2 |

## The design

The disk format is the same, and so are both syncs and every check.

- **The loop only lists a record and its place.** When the commit begins, a worker sorts the list, copies records and edges once into one buffer, and checksums them (`journal/gap_writes.h`). Up to 16 records are laid out on the loop.
- **A worker copies the edges of a swept extent's gaps.** The loop used to do that twice, once only to decide whether to evacuate.
- **Gaps that any record fits are filled in their order.** Best fit had scattered neighbours over commits, and each then wrote the block that they share.
- **A sweep waits for no commit of its own** if one has followed the last death in its extent. If the extent's live bytes are as they were when the sweep began, nothing has died, and the second look-up of each record is left out too.
- **A storm is swept for 250 ms ahead,** with up to 64 MiB of gaps and 32 extents at once. A sweep that drops copies takes 60 ms, and one used to begin only when 40 ms of room were left.

### What a block with live bytes needs

It is written again from a copy that was authenticated, so a tear leaves either version of each sector, and both have the same live bytes. Only the job that lays out a commit changes those copies, one commit at a time, and the device reads another buffer.
No two gaps share a sector, because a commit's checksums cover the live bytes of its sectors. Otherwise a torn commit could make the one before it look torn.

`GapWrites` cuts the power during such commits, and `LocalLogTest` has the rule for reuse. Nine mistakes were planted in the new code, and these tests caught each.
Of 200 seeds, 168 have a worker lay out a commit, 102 fill two gaps of one block in one commit, and 172 reuse an extent without a commit of its own.

## What it gains

`kestrel-aged --limits capped --pool-rate 48MiB`, in the order of the runs:

| | Stall, % | Of that, for room | Swap-out p99.9, ms | Loop, % | Drive: busy, %; MB/s written, read | Cores stolen |
|---|---|---|---|---|---|---|
| Before | 27.3 | 9.6 | 244 | 86 | 34; 218, 387 | Not read |
| All five changes | **38.4** | 6.4 | 376 | 46 | 24; 159, 272 | Not read. Wake-ups were three times as late |
| The first four | 6.9 | 1.8 | 122 | 65 | 49; 323, 577 | 2.2 |
| All five | 2.1 | 0 | 84 | 68 | 69; 415, 828 | 0.1 |

With the first four, `kestrel-gaps --limits capped` and a quick pool stalled 15.4%, with 1.9 cores stolen. Release 0.4.0 has 26 to 35% on a quiet machine.

The first four were not timed apart. These figures are from traces of different runs, with different shares of stolen time:

| Change | Before | After |
|---|---|---|
| The same buffer for the next commit | Page faults took 6.4 of the layout's 13.4% of a core | 0.3 of 9.7 |
| No commit of its own | A sweep's last step took 41 ms | 7 to 12 ms, unless it has dropped copies |
| Sweeping ahead | 40 to 70% of sweeps ended with swap-outs waiting | 0 to 10% |

The order of filling came together with another kind of limits, which changes the gaps, so **its gain is only on paper:** a quarter to 45% fewer requests.

## The cost

- A storm in gaps may hold about 110 MiB more than before (paper): 32 for extents, and the rest for edges. That ends with the storm, as the gaps fill.
- A commit with more than 16 such records takes a turn through a worker. That was 0.5 ms on a calm host, and 2 to 4 in a storm.
- `servers` wrote 0.51 bytes for a dirty one against 0.53, with 0.2% of ping-pong against 0.3. That pair ran beside builds at a load of 90, so its stall of 7.7% against 4.7 says nothing: the difference is nearly all in waking guests. `vms` was not run.
- Bystanders share the drive with more reads. Their fault p99 was 0.65 ms, against 0.69.

## What failed, and wrong guesses

| Option or guess | Result |
|---|---|
| Freeing the loop would be enough | The first version left the loop 46 to 62% busy, and stalled 35 and 77%. Sweeps waited 41 ms for commits, the layout took fresh memory, and cores were stolen |
| Sweep ahead, without the other causes removed | 47% on a shortened `kestrel-gaps` with a slow pool. Four readers got only 600 to 750 MB/s in pieces of 128 KiB |
| Always drop swap-cache copies in a storm ([patch](4100-drop-copies-in-a-storm.patch)) | 52%, with fixed limits and no control. A sweep gains 32% in place of 20, but waits for two commits, which took 80 ms. Not kept |
| The drive's stand-in is cheap for small writes | Each cost the writer 23 µs, of which 10 went to a timer that had already run out. The three rows above were measured before that was mended |
| Let the layout pass the workers' queue | It waits 0.1 to 0.7 ms there on a calm machine, so this was not built |
| Write from an image of each open extent (paper) | One small gap that lingers would hold 2 MiB, up to 128 times. And the next commit would change blocks that the device is reading |
| Write from the workers' buffers, without a copy (paper) | Direct I/O needs aligned memory, and a record begins at any multiple of 16 bytes |
| Remember dead ranges, and read only the gaps' neighbours (paper) | Those must be read whole to be authenticated. At 15% garbage that is 42% of an extent in 40 requests if nothing compresses, and 65% at the usual sizes. It also ends the sweep's check of the other records |
| Keep pages that die together in one extent | [4101](4101-layouts-that-avoid-gaps.md) |

## What stands in the way

1. **Reads.** The best run read 828 MB/s, and its drive was 69% busy. Its last second gained 30% of each extent, and a longer storm goes on to worse ones.
2. **A commit takes 13 to 17 ms,** of which the layout is 3 and its 350 to 500 requests 8 to 11. So a swap-out's median is 29 ms and its p99.9 84, against a target of 50. The layout could overlap the previous commit's writes, if the two shared no block.
3. **The count of bytes written leaves out the sectors that only complete a block,** as it always has ([N4103](bugs/4103-n4103-bytes-written-leave-out-the-rest-of-a-block.md)). In gaps the drive gets 1.1 to 2.1 times the records' bytes, and the figures for wear show little of that.
