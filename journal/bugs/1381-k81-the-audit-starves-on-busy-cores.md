# K81: The audit's scenarios time out on busy cores

Found by earlier runs of the audit. This page also covers K82: `status` took up to 13 s there.

## How it showed

At a load of about 240 on 32 cores, `many_disks` and `spaced_losses` did not get through a VM's pages in 120 s. The campaign ran beside them without a timeout.

## Cause

With autogroups, Linux divides busy cores among the groups that `setsid` makes, and a nice value counts only within one. The campaign gives each node its own. All scenarios of the audit were in one, and so together got the share of a single process. Within it, daemons at nice -10 came before the audit's clients and commands.

By `/proc/PID/task/*/schedstat`, seven scenarios had run for 77 s, and waited for a core for 2,825 s. The campaign's daemons had run for 301 s, and waited for 983 s.

## Fix

Each node and each recorder of the audit has a group of its own. No limit was changed.

## Test

None: it takes an overloaded machine. Both scenarios then passed at a load of about 250. That run also kept its files in memory (`TMPDIR=/dev/shm`), so the two causes were not timed apart.
