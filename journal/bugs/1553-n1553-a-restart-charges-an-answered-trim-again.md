# N1553: A restart charges an answered trim again

Found by an independent tester (a model) of the fix for [X18](1018-x18-a-returning-drive-exceeds-a-quota.md), which had caused it.

## How it showed

A swap disk at its quota trimmed 64 pool pages, and idled for 10 s. etcd went down, beside a pool of two, and the daemon was restarted. Only 2 of 64 writes within the quota were then saved.

## Cause

A freed page stays charged until its drop counts. The journal learnt of that only with its next commit, which an idle host never makes. So the next daemon had to record the drops again, and lacked both etcd and a third witness.

## Fix

When the drop of a free is settled, the daemon commits that at once.

The trim's answer does not wait for that commit. So a daemon that dies between the two still has to record the drop again. So does one that lost the pool during the trim, since only a catalog settles a drop.

## Test

`UnrecordedFree.IsNotChargedAgainAfterARestartOnceItHasCounted` and `NorIfEtcdHadStoodInForTheThirdWitness` fail without the fix.

## Cost

Up to one more commit for each trim of pool pages.
