# N718: The fixes of `tierswap run` harm a neighbour, or hang its caller

Found by an independent tester of the fixes for N852 and N976.

## How it showed

- After `tierswap run A & exec tierswap run B`, B's time limit killed A's paged guest too.
- A target with `-daemonize` kept its caller waiting, if that read its output to the end, as `ssh` does.
- Behind `runuser`, the command never returned after a target had ended.
- An unpaged QEMU with `-daemonize` ran on. That was so before those fixes too.

## Cause

The limit killed every child of the process, also those from before its `exec`. The check of a migration kept the standard streams open. `runuser` stops itself when its child is stopped, and nothing continued it. A QEMU that daemonizes was no longer a child.

## Fix

Children that the command has not started are spared. If there are none, it adopts every orphan from the start, and kills them if its child ends with no RAM paged.
With `-daemonize` the check lets go of the standard streams. When it ends, it continues the command's first process.

The first version of this fix killed the guest of another `tierswap run` that the command's own script had started, and left adopted processes as zombies. It now spares those guests, and collects what has ended.

## Test

`launch_test.DetachedQemuTest`, whose cases fail without the fix. The tester's script passes, but for a target behind a wrapper that closes descriptors.

## Cost

Such a target is refused, since its migration could not be checked. A target that daemonizes does not say why the check has ended it.

## What failed

An unpaged QEMU that daemonizes still runs on if `tierswap run` had children before it began, or is the first process of its namespace, since its orphans cannot be told from theirs. The command then fails, and says that nothing was paged.

## Attack

A target with `-daemonize` kept no caller waiting, and outlived the time limit. The first version killed the paged guest of a nested `tierswap run`, and left zombies, as told above. That guest is now spared.
A wrapper that returns before its QEMU has mapped the RAM, as `setsid -f` does, now costs that QEMU its life. The command failed there before too, but left it running.

A second tester started the nested run in the background, in a subshell, behind `setsid` and behind `runuser`, and let the outer one reach its time limit. Each guest was spared, and an unpaged QEMU beside it was ended.
**Found:** a nested run in the background is still killed, and its paged guest ends, if it was started with a cleared environment, as by `env -i`, or from another copy of the program. The earlier build spares both. That is mended: a nested run is now known by its command line.

A third tester confirmed both cases. **Found:** that change killed a nested run, and its paged guest, if it was called through a link of another name. That is mended too, and was run again.
By reading, a nested run in the background is still killed if it is both another copy of the program and called by another name.

[N814](814-n814-run-ends-a-detached-qemu.md) mends the case of `setsid -f`.
