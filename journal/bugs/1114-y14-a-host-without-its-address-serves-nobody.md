# Y14: A host that has lost its address or its name server cannot restart

Found by an independent tester (a model).

## How it showed

A host was cut off, lost its IP address with the link, and its daemon restarted. That exited with "cannot listen", over 180 times in 45 s. A paged guest got none of its pages, which were all local.

## Cause

A failure to look up or bind `listen` or `metrics` ended the daemon, although no guest uses either.

## Fix

A restart or a reload serves its guests without such a port, and tries it again twice a second. The name is looked up off the loop, and guests wait at most 1 s for each of the two lookups.

Two failures still end the daemon, since they keep a second daemon of this host from starting. One is any failure at the first start since a boot, when no guest waits and the config may be another machine's. The other is a port that is taken at a restart.

## Test

`handover_test.Handover` restarts a host without its address, and without its name. It reads a guest's pages, and then waits for the ports. Both cases fail without the fix. The tester's script passes, also with `--by-name`.

## Cost

A mistyped address in the config of a host that restarts now shows as a warning and as HOST_DOWN, and not as a failed start.
