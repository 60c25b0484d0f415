# U1: A live update destroys a guest that release 0.3.0 started

Known since [N2440](2440-n2440-a-live-update-gives-a-guest-blank-ram.md), which an independent tester (a model) found. **Open:** a fix was built, and undone.

## How it showed

The library of 0.3.0 lets QEMU's `cpr-exec` through, and a guest keeps its library through an upgrade. The next QEMU loaded the new library, which ended it. No fault was needed.

## Cause

The exec closes the guest's descriptors, so the daemon took it for an exit, and freed its pages. N2440 said that the RAM is gone before any new code runs. That was wrong: the daemon still has the file, and the notes.

## The attempt

[The patch](3654-keeping-the-ram-for-the-next-qemu.patch) has it. At a hang-up, the daemon looks for QEMU's variable `QEMU_CPR_EXEC_STATE` in the process. If that is new, it keeps the RAM's file, a copy of the notes and the swapped-out pages for as long as the process lives. The next library asks for them by connecting without a hello, and then attaches as after a restart of the daemon.

## Why it was undone

Another independent tester (a model) plugged a guest's DIMM into the next QEMU through the monitor. The library took the blank inherited file for a new DIMM, the migration "completed", and **the whole DIMM read as zeros.** It took an earlier back end that had been removed, or a reload of the daemon. Without the patch that guest is ended with a message, which is less bad. Next to try: note the files that are open as the library is loaded, and refuse each of them before any hot-plug.

In these cases the guest still ended even with the patch:

| Case | Why |
|---|---|
| The daemon is down at the exec, or `vm unpage` has released the guest | Nobody else has the RAM's file, so Linux frees it |
| The RAM is in several blocks | They lie end to end in the order of their mapping, and the old library has not noted which is which |
| A DIMM was plugged in | It has a VM of its own, and the next QEMU maps it as an ordinary block. A first version lacked this check, and did not end such a guest |
| The guest has 32 MiB of untouched display memory, or the next QEMU is started through `tierswap run` or a wrapper that first runs another program | An independent tester (a model) showed each twice. The guest is ended |
| A prefetch lands during the exec | The install does nothing, and the pager then counts the page as resident. The daemon sees that its flags and the file disagree. This was only read |

## Test

`earlier_live_update_test` starts a guest under 0.3.0, and upgrades the daemon and the library. A small program does what QEMU does, and is expected to fail. It passed with the patch, and so did Linux under the real `cpr-exec` of QEMU 11.1, through a crash of the daemon.

## What the patch costs

About 200 lines that only guests of 0.3.0 need. For a guest whose RAM has no [lease](../3501-what-minor-faults-cost.md), as under every earlier release, the daemon reads `/proc/PID/environ` as it attaches and as it hangs up. That needs the right to trace it, and may wait for a lock of that process.
