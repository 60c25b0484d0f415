# 3950: A steady drive for the benchmark

## The problem

One build stalled 8 to 35% in `kestrel-aged`, on quiet processors. The benchmark's virtual disk takes 2 GB/s when rested and 500 to 850 MB/s after 14 GB, every storm first writes 20, and the pool's eight nodes shared it with the host. A prototype that won once then lost three times of three. No change to the data path could be judged.

## The options

| Option | For | Against |
|---|---|---|
| Files in memory, with no limit | Nothing to write | A copy is the only cost, so reading three bytes for each one written looks free. The benchmark refuses such a folder on purpose |
| A decorator around `Nvm`, or a rate in the node's config | Simple, and the simulator has one | It sits above `NvmFile`, so it cannot see how long reads are cut up, or what is in flight. Those are what we wanted to change. It also puts the benchmark into the product, and cannot time a release |
| A kernel device: `null_blk`, ublk or NBD | The real block layer | It changes the machine, and needs modules that ours lacks. Not tried |
| FUSE | No root | The product refuses it (bugs/1307), and each request costs two switches |
| A thread for each drive that polls | Exact times | Nine cores in a storm, and forty in `overload` |
| **A preloaded library under the daemons** | The shipped programs, with direct I/O and io_uring, unchanged. The same library times release 0.4.0 | It must know each call that touches the NVM |

Only the last was built.

## How it works

The NVM file is in `/dev/shm`. The library does each read or write at once, asks `DriveModel` when a drive would have ended it, and hides the result until then. A blocking call sleeps. An io_uring entry is replaced by a timer, with a linked message to the same ring that carries the entry's result, so the caller's thread goes on and is interrupted later, as by a drive. An entry of a kind that the library does not know ends the process, so that it cannot pass unmeasured.

The drive has one queue in order of arrival: 2 GB/s for reads and writes together, 2 µs for each request, and then 80 µs for a read, 20 for a write and 100 for a sync. The rate is that of our disk when rested, and the read is that of flash, which is what can be bought. We chose these before any run on it.

`--pool-rate` gives the pool nodes' commits a second, slow queue while the benchmark measures, as if other hosts took the rest. Reads and the witnesses' records do not enter it.

## Where it is not a drive

- The copy costs the calling thread time that a real drive's DMA would not, although that overlaps the wait. The block layer's cost is missing. At first a small write cost the writer 23 µs, against the model's 2, which tilted the figures against filling gaps. Ten of those set a timer for an end that had already passed, and that is now left out. Eight are the copy.
- Each `pread` of any file costs an `fstat` more, which is about 1.5 µs for each evicted page.
- A real drive works on several requests at once, so a short read can pass a long one. Here it cannot, which is hard on bystanders.
- A limited pool node takes 170 ms over one segment of 2 MiB. A busy real one takes about 50 ms over the segments of many hosts. So `--pool-rate` is harder on latency than the storm that it stands for.
- etcd's member is in memory too, and its syncs cost nothing. No storm waits for it.
- It never tires, and has no garbage collection. The runs on the real disk remain for that.
