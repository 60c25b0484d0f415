# K86: A deep flood doubles a quiet VM's swap-outs

Found by a developer (a model), when an unrelated change shifted the test's random stream.

## How it showed

On a shard with 4 MiB of NVM, a quiet VM's median write of 64 KiB took 172 ms beside floods of 64 chunks, and 81 ms beside floods of 4. The bound is twice.

## Cause

The end of an extent, which no record fits, counted as used only once the extent was closed. With 60 extents open, 60 of 100 spare pages did not exist.
So the demoter saw no need for haste, while every write waited for the cleaner to win back single records. Deep floods kept the shard in that state, at 290 pages a second. Shallow ones sometimes left it, and then wrote 840.

The trace also showed the pacer waking one VM's whole queue before the next one's. Once pacing had ended, that VM took all the room, once 39 pages in a row.

## Fix

Open extents are charged as much rounding as closed ones. The pacer wakes the VMs in turn.

## Test

`Fairness.ASwapOutDoesNotSlowDownWithWhatNeighboursHaveInFlight` failed with seed 2. Over seeds 1 to 36, its ratio is now 1.21 to 1.49 for a page, and 1.22 to 1.44 for 64 KiB.
`WritePacer.VmsTakeTurnsWhenPacingEnds` shows the second cause.

## Cost

Up to 128 more records of a host are in the pool.

## What failed

The test was twice taken to be at fault. It first judged the mean of eight seeds, and then each seed again, with 84 writes in place of 21.

The ratio for 64 KiB, over seeds 1 to 6, with one change at a time:

| Change | Ratio |
|---|---|
| None | 1.29 to 2.14 |
| Turns in the pacer | 0.84 to 1.47; the slow state stays |
| The cleaner expects only whole records of a sweep | 1.23 to 1.58 |
| Six times the headroom under overload | 1.05 to 1.53 |
| The demoter takes whole extents under overload | 1.30 to 1.41 |
| Gaps that no record fits are not spare | 1.16 to 1.39 |

The last removes the cause. The fix estimates those gaps, since counting them takes time in proportion to their number.
