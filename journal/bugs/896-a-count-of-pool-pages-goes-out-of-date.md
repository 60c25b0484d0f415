# The campaign's count of pool pages could go out of date

Found by three independent checks of the promises.

In seeds 72015, 73203 and 74401, a host lost its disk, and with it more pages of an idle VM than `status` had shown outside the pool (P28).

## The cause

An idle VM's pool page is left out of a catalog only when its host takes it back to make room for another host. A promotion needs a read, and a compaction lists the new slot in the same catalog that drops the old one.
The count could be wrong in two ways:

- `status` went on counting such a page until its local record was committed. That is a bug: [N879](879-n879-a-leaving-page-counts-as-in-the-pool.md). A script that loses the disk in that moment loses 17 pages too many, as seed 73203 did.
- A take-back could begin after the count, and before the host was stopped. The promises [allow that](762-two-suspicions-about-moves.md), so the check was wrong to complain.

## Seed 74401

Three resting VMs of one host came back with 29, 11 and 5 pool pages fewer than counted. The last had had no request for 11 s, and no metric shows a demotion in the last 1.5 s.
The conditions for a take-back fit. Two pool nodes had been away until 2.5 s earlier, and a refused upload makes the pool count as full for 5 s; the host was compacting 5 MB a second, as it does then. The removal of a VM had just given it local room.
The last metrics were 0.45 s old, and count a take-back only once it is committed, so they need not show one. The history names no catalog, so this is an inference, and it cannot tell the two ways apart.

## The check

`empty-disk` and `old-disk` now cut the host off from the pool before they count, and stop it during that cut. For the pool that is the same as the host's death at the moment of the cut, so it still falls in the middle of compactions and take-backs.
The verdict is unchanged: every page that was counted must come back. `disk-lost-in-pool-outage` already counted while the pool was down.
`etcd-restored` and `etcd-emptied` count some seconds before the loss, since their host needs the pool in between, and no page may vanish in that time either.
They then cut the host off too, look again, and stop it during the cut. The count falls only by the pages that now show as local, so one that is simply gone must still come back.
