# 4050. What guests wait for at the onset of a storm

## The problem

On a host with local room, storming guests stalled several times the target of 2%, nearly all of it in the first 0.8 s, while the drive was idle.

## The cause

Before a range of 2 MiB gets its first hole, the daemon must prove that it is not a huge page ([450](450-huge-pages.md)). It did that by mapping the range and counting page faults.
Each such mapping takes the lock of the daemon's address space several times, and its removal interrupts every core on which the daemon runs. A storm's first victims lie in every range, so all workers did this at once, and slept on that lock for most of their time.

The kernel's counts of references, which the search for pins already reads, prove the same without a mapping. The mapping remains for the ranges and the hosts where they prove nothing.
