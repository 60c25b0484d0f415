# K37: A forged slot takes another VM's page out of DRAM

Found by reading, in the attack on [N890](890-n890-a-forged-slot-reads-another-vms-page.md).

## How it showed

In the simulator. During a recovery, a pool node shows a slot of one VM with the version of another's page. Freeing the first VM's page then drops the other's from DRAM. No read is wrong.

The script is given the key of the slots' tags. A real thief would have to guess 32 bits.

## Cause

The DRAM tier drops an entry by its version alone.

## Fix

Every call of the DRAM tier now names the VM, and passes over another's page. That also covers a page's heat, prefetching and `vm map`.

## Test

`ForgedSlot.TakesNoPageOfAnotherVmOutOfDram` failed with all of 30 seeds without the fix.

## Cost

None.
