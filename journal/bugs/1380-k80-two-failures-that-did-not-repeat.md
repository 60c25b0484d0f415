# K80: A migration test failed once, and one count of lost pages was one too high

Found by earlier runs of `PagedTargetLosesItsDisk` (K80), and of campaign seed 485405 (K89). Neither left a log.

## K80

Not explained. The test passed six times of six at a load of about 200 on 32 cores.

A guess that was wrong: the wipe might cost no page, so that the migration rightly succeeds. But a daemon that has lost its disk removes the guard whatever it has lost.
A guess that remains: the test forwards 1 MiB for each `status`, and needs about a hundred within 120 s. Beside starved commands ([K81](1381-k81-the-audit-starves-on-busy-cores.md)) that would time out.

## K89

Not repeated. The campaign now makes that count more often, in `troubled-recovery`, and judges it more strictly. [Journal 1883](../1883-judges-that-can-fail.md) has the runs.
