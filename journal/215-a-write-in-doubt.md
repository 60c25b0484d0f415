# A page keeps its former record while its last write is in doubt

## The problem

Seed 7312928 of a895e45 lost a page although no copy of it had been harmed:

| Time | Event |
|---|---|
| 5 s | Some sectors of the host's disk stop being readable. Their bytes are intact |
| 6.481675 s | A guest writes a page. The commit's data goes to one of those sectors |
| 6.481741 s | The power fails. The commit's frames have reached the disk, and not all of its data has |
| 7.4 s | The replay cannot read the data. The commit may have been acknowledged, so it is kept ([142](142-bad-data-in-the-last-commit.md)) |
| By 28.3 s | The sectors can be read again. The record is not there, since it was never written |
| 29.8 s | The page is an error, and stays one |

The checker is right. An error was the only safe answer at 7.4 s, but by 29.8 s the disk showed that the write had not finished. A start at that time would have
dropped the commit and served the page as it was before. The host had turned a passing doubt into a lasting loss, by forgetting the page's former entry.

## Options

Only the last was built.

| Option | Trouble |
|---|---|
| Sync the data, then the frames, so that no commit is ever torn | Every swap-out pays: 257 µs for a commit of one page, against 155 µs ([142](142-bad-data-in-the-last-commit.md)) |
| Refuse to start until the sector can be read | One bad sector would cost a whole host, where it should cost only its records |
| Point the page at its former record, and remember the new one beside it | The cleaner would move the former record like any other, which is simpler. But it could reach a catalog, and a recovery would then return stale contents. Any code that forgot the doubt would give a wrong answer |
| Copy the former record into the journal | It needs a read from the pool before the host can start, and up to 4 KiB of journal for each page |
| **Point the page at the new record, and keep the former entry as a fallback. Chosen** | The former record cannot move while the doubt lasts. Code that forgets the doubt gives an error, not a wrong answer |

## How it works

After a replay that ends in a commit in doubt, the host reads each record that the commit wrote. For each one that is not right, its first new commit journals the page's former entry.
That may be a local record, a pool record, or zeros. The fallback's bytes count as live, so its extent and its segment are kept, but no catalog lists it.
The cleaner reuses the room around it, and the compactor leaves its segment alone, as they do for a damaged record.

The doubt ends when the page is written or freed, or when its new record can be read. If that record authenticates, the fallback is dropped. If not, the page returns to it.
Either decision is durable before a guest sees it. Three details matter.

- **The superblock records the doubt.** A start tells etcd its commit counter and seals the last commit before its own first commit is durable. After a second crash, that would pass for proof that the commit had been synced.
- **The record is read unasked,** after 1 s and then at least every 30 s. If it was written and is readable again, the doubt must end before later damage can be taken for a tear.
- **Each record is judged by itself.** The writes of a torn commit were all unanswered, so each may be saved or not, whatever becomes of the others.

## What remains

A record that first reads as wrong bytes is taken to be torn. That is the rule that a start already applies, only later, and it has [the same exception](688-recovery-in-release-0-1-0.md#not-promised):
the write was acknowledged within 0.1 s of the power loss, and its record then turned to wrong but readable bytes. Copying a disk with `ddrescue` does that to an unreadable sector.

If the sector never reads again, the doubt never ends, and the page is an error until it is written or freed. The simulator still excuses that case, and no other.

## How it is checked

`lab/sim/run/write_in_doubt_test.cc` scripts the seed's case, and the same with a former record on local NVM and in the pool, through cleaning, compaction, checkpoints and further power losses.
The random schedule had reached the case once in about 20,000 seeds, by the chance meeting of two faults. It now has a fault that cuts the power and makes the records in flight unreadable for a while.

Our first version of that fault told records from frames by how random their bytes looked. In 2 seeds of 3,000 a frame looked random enough, both of its copies became unreadable, and the host rightly refused to start.
