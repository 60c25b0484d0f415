# N4104: A commit waits for workers that another VM's reads hold

Suspected by one independent tester (a model) from reading, and shown by another. No release has it.

**How it showed.** While the drive hung one VM's reads and still took writes, another VM's write waited 0.9 to 1.7 s, in 7 of 7 hangs. With reads of 200 ms it waited 0.3 to 0.4 s. Release 0.4.0 waits 0.07 s at most.

**Cause.** Since [4100](../4100-filling-gaps-off-the-loop.md), a worker lays out a commit with over 16 writes into gaps. A swap disk's reads block the same workers, and their pool doubles only once a second, and only if no job at all begins.

**Fix.** The loop does the layout itself if no worker has begun it within 20 ms, as a swap disk does with its batches. A thread of the journal's own would never wait, but needs a new seam for the simulator. `GapWrites.AreCommittedWhileTheWorkersAreStuck` failed before, and the tester's script now sees no wait over 50 ms. The fingerprint of twelve seeds is as it was, so random seeds do not reach this path.

**Cost.** While the workers are stuck, each such commit takes 20 ms longer. The figures of 4000 are of the build before this fix.

**Left.** A sweep's checks and its copy of edges still queue with the workers, as its checks always did. So a host that has run out of gaps waits for them.
