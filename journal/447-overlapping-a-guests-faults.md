# 447. One fault thread overlaps its guest's reads

## The problem

A fault thread waited for each read from a disk or from the pool, and the guest's other processors waited behind it. With 80 µs reads, four threads each waited twice as long as one did: 133 µs an access against 63.
The scenarios do not show that, since each of their guests has one thread.

## Options

| Option | Verdict |
|---|---|
| Several fault threads for a guest | Lost in [390](390-where-a-faults-time-goes.md), since each has to be woken |
| Serve new faults inside the wait, on the same stack | Not built. The first fault would then wait for the second's read |
| Split every read into a start and a completion | Not built. It changes each interface from the pager to the device and the socket, and the simulator's |
| **Serve new faults inside the wait, on fibers** | Chosen. Three waits call one function, and the reading code stays as it is |

The first fault runs on the thread's own stack, so a fault that meets no other switches nothing. Up to eight overlap. A wait of under 15 µs is not worth leaving.

## Figures

A small program read random pages of 128 MiB with half of them resident, computed for 50 µs between reads, and checked each page. It was attached to both builds, and changed between them every 250 ms.
These are mean waits for each access, in µs, on 32 idle cores of an AMD EPYC VM. Half of the accesses fault.

| Before; after | A disk, with direct I/O | 80 µs reads | Partly in the pool |
|---|---|---|---|
| One thread | 73; 74 | 71; 71 | 79; 79 |
| Four threads, three times | 146; 144 | 164; 142 | 161; 126 |
| | 135; 130 | 163; 142 | 154; 122 |
| | 137; 129 | 162; 138 | 143; 119 |
| Their p99, the median of the three | 808; 721 | 735; 688 | 847; 708 |
| Four threads through KVM | 202; 196 | 242; 231 | 228; 207 |
| Four threads, every core busy | 280; 319 | 292; 269 | 349; 372 |
| The same on 6 cores of another machine | 432; 382 | 342; 404 | 250; 228 |

So four threads gain 4% on the disk, 13% with 80 µs reads and 21% with the pool. On busy cores the wait for a core is most of the figure, and the six pairs show neither a gain nor a loss.

We had expected 35 to 40%. But this load is 10,000 faults a second for one thread, which does not follow several processors, and so wakes each from afar. Its own work is probably the next queue.

## What it costs

Up to seven stacks of 256 KiB for a guest, mapped when faults first overlap, of which only the touched pages take memory.
