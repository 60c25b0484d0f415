# N982: Two replaced daemons take both copies of a page

Found by the simulator's random seeds.

## How it showed

Seed 39004081. Within 0.2 s, two of three pool nodes were started on other machines, while their first daemons ran on. Then no pool node had a page of which, by the check, a copy had survived.

## Cause

The page was gone, but the check was wrong to object. After both faults, the host compacted the page's segment. The new segment went to the two first daemons, neither of which had heard a successor yet.
The old segment was dropped a second later, as after any compaction. So both copies were on disks that had been replaced, and [two pool disks at once](../688-recovery-in-release-0-1-0.md#not-promised) may cost pages. The read was an error, as it must be.

The check counts every copy on a replaced daemon's disk as harmed. But it looked at those disks only when a fault harmed one, and when a first daemon was stopped. The read came in between.

## Fix

While two replaced or forcibly retired daemons are left over, the check looks at the disks again before it judges a failed read. A page is still excused only if its copies on two nodes were harmed and no member's disk has an intact one.

## Test

`LossCheck.CountsTheCopiesThatTwoReplacedDaemonsTookAfterTheFault` fails without the change. With it, the seed passes. `LossCheck.OneReplacedDaemonExcusesNoLoss` shows that one such daemon costs no page.

## Cost

None. The daemons are unchanged, and seeds 1 to 200 keep their fingerprint.

## What failed

Nothing.

## Attack

Not attacked yet.
