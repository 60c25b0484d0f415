# R3, R6: A trial's settings for an added node, and two false reasons about a device

An independent tester (a model) found all three.

| How it showed | Cause | Fix | Test |
|---|---|---|---|
| R3: a production cluster's first `pool add` wrote 1 GiB, added latency and no direct I/O | Without a readable `pool/0`, it took a trial's defaults. So did `host add` | The first node of a kind uses its drive as the other kind does, and needs its sizes given. A config that cannot be read is an error | `input_test` |
| R6: after a power cut in a first start, the device "holds something else" | The cut had left only the superblock at the end, and only the first two were looked for | That block is left out of the scan for zeros if it has tierswap's mark | `device_test` |
| R6: beside a dead daemon's hung read, the device was called mounted | That read keeps the claim alive | If requests were in flight throughout the wait, the refusal says so | `device_test` |

The first fix of the second row took a mark at the end as proof that the device was the node's. A file system that is made over a former node's data leaves that block too, so the rest must still be blank.

Two refusals about an NVM file also said to "choose another folder", which costs a host every local page. They no longer do.

**Cost.** The first `pool add` of a cluster needs `--nvm`, since nothing remembers what `init` was given.
