# N693: A pool page is lost beside misreads and a retirement

Found by the simulator's random seeds.

## How it showed

Seed 20002214, one of 6,000. In a pool of five, a node was retired, and sectors read wrong for a while on five nodes. Then no pool node had a page of which a copy had survived.

## Cause

The simulator's check was wrong. The misreads had no part in it. The page's two copies were on the node that was retired, and on one whose disk an operator emptied 0.2 s later, so none had survived.

That disk was emptied because both copies of its journal's last block had gone bad just before a crash. The check looks at a disk before and after each harm. Just after the damage the journal still opened,
so nothing counted as harmed. After the crash it no longer opened, so the emptying seemed to harm nothing either.

## Fix

If a disk is refused before a harm, the check goes by the records that it had just after the harm before. A page is still excused only if two of its copies were harmed and no disk has an intact one.

## Test

`LossCheck.CountsTheCopiesOnADiskThatIsRefusedOnlyAfterItsDamage` fails without the change. With the change on top of the code that showed the bug, the seed passes.

## Cost

None. The daemons are unchanged.

## What failed

Nothing.

## Attack

Read, not run. The earlier records are used only for a refused disk, and a loss is still excused only if two disks were harmed and none has an intact copy. Nothing was found.
