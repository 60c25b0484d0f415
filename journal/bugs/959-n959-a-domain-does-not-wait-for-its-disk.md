# N959: A domain fails to start if the daemon ends just then

Found by an independent tester of the clients and connectors.

## How it showed

Under random kills of the daemon, 8 of 60 starts of a domain with a swap disk failed, although the guide says that they wait. Nothing is lost, and the start can be repeated.

## Cause

`tierswap-qemu` waits for the daemon before it becomes QEMU, and QEMU tried its first connection only once.

## Fix

QEMU tries its first connection for a day, as it does every later one. It cannot tell a refusal from an absent daemon, so `tierswap-qemu` asks the disk's socket beforehand whether it would be let in, with `NBD_OPT_INFO`, and fails at once with the daemon's reason.
An incoming disk is not asked, since it is new and its guard must meet QEMU first.

## Test

`launch_test.SwapDiskStartTest` has a restart, an outage of 35 s and a refusal. Each fails without the fix, and the tester's script passes.

## Cost

One more connection at each start. If another process takes the disk between that question and QEMU's connection, the start waits until it has left. If the VM is removed by force just then, it waits until `virsh destroy`.

## What failed

At first QEMU tried for 30 s, so that a refusal would show. A longer outage still failed the start.

## Attack

The first script was run again, and passes, as do migrations with the new option. The change was read. Nothing new was found.
That was with the limit of 30 s. With the present fix, 21 starts under 124 kills of the daemon all succeeded. QEMU waits longer after each attempt, so one ended 8 s after the last kill.
Of two QEMUs that were started together on one disk, one was refused at once, in all six tries. Nothing was found.
