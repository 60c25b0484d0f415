# N890: A forged slot gives a VM another VM's page

Found by a reviewer who attacked another fix.

## How it showed

In a script, while attacking [N870](870-n870-a-forged-slot-stops-a-host.md). A host loses its disk while a pool node is broken into. That node shows summaries in which the slots of one VM have the version of a page of another. Once the second VM has read that page into DRAM, the first one **reads it too**, in place of its own.

## Cause

A recovery believes the versions in a summary ([N701](701-n701-a-forged-summary.md)), and a pool node sees those of all the records that it holds. The DRAM tier is keyed by version alone, and what it returns is not authenticated again.

## Fix

The DRAM tier returns a page's contents only to the VM that it was put there for. The forged slot is then read from the pool, and fails to authenticate. A cached page does not name its number, so a forged slot can still lead to another page of the same VM. Since the fix of N701, a node cannot make such a slot.

## Test

`HostileHolder.GivesNoVmThePageOfAnother` failed with each of 150 seeds without the fix.

## Cost

One comparison for each hit.

## What failed

No fix was tried.

## Attack

Read: every use of the DRAM tier. The three that return contents compare the VM. The others go by version alone, so a forged slot can still drop another VM's cached page, change its heat, or show as cached in a page map. None of that gives a wrong answer.
The test was run again, and passed. No new script was written.
