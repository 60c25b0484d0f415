# Paged boots with six emulated processors

An outside review saw two of about 175 such boots lock up on a crowded machine, and none of 80 that were not paged. It kept no log of them that we could find.

We booted the test guest 48 times under QEMU 7.2, with software emulation, six processors, and 192 MiB of RAM of which 48 MiB could be resident. The machine's 32 cores had a load of over 100. Every boot reached its shell.

**That neither shows the bug nor rules it out.** At the review's rate, so few boots show nothing more often than not. The review's own figures do not blame paging either: at that rate, 80 boots show nothing two times in five.

A boot that locks up should be kept alive. If one of QEMU's threads waits in `handle_userfault`, by `/proc/PID/task/*/wchan`, the pager has lost a wake-up.
If all of them run, repeat the boots with `-accel tcg,thread=single`, to tell a wrong page from a race between QEMU's emulated processors.
