# M5: A cgroup lends an unpaged guest's RAM

Found by an independent tester (a model). No fault is needed.

## How it showed

Two guests shared a limit of 640 MiB. One, of 384 MiB, was unpaged before it had touched its RAM. The other borrowed nearly the whole cgroup, and both died when the first woke.

## Cause

A released guest's untouched RAM counted in the machine, and in a cgroup only when a minimum was raised. That of a guest which began unpaged counted in no cgroup. A new guest's minimum was not checked against its cgroups at all (U3).

## Fix

One function reads a cgroup's room, with both kinds of untouched RAM, for loans and for admission. A guest is refused if the minimums do not fit, whatever is on loan; one that restarts at once is not. The room of a guest that leaves is lent only once a later reading shows it to be free.

## Test

`tests.kernels.shortage.SharedCgroup`, and `EnclosureTest`.

## Cost

A guest whose minimum does not fit its limit, less the reserve, no longer starts.
