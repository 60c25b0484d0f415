# Z11: Overwrites of local pages are refused after the pool died during a demotion

Found by an independent tester (a model), on real processes.

## How it showed

The pool dies between an upload and its catalog. `status` shows every page as local, and new pages are stored. But overwrites of some get ENOSPC, also after a restart.

## Cause

`Departures::cancel` ends a departure only once a catalog is published. Until then each overwrite of such a page is a drop, and only 768 fit etcd's root.

## Fix

Open. None was tried. Let the root void a whole unpublished segment, or bound the departing pages.

## Test

`RefusalBesideRoom.NoneForLocalPagesWhoseDemotionWasCutShort` is expected to fail. In the simulator it failed with all of 24 seeds, and passed when the pool died before the demotion.
