# G16, R8: `assess` calls a ratio safe on a wrong size, or on a watch that was cut short

An independent tester (a model) found these. `assess_test` has a test for each row.

| How it showed | Cause | Fix |
|---|---|---|
| 4x was called safe where 1.5x was true | The size came from the command line, which still had an unplugged DIMM. The difference counted as idle | The size is at most what QEMU has mapped. A hot-plug during the watch ends it |
| A logout under `nohup` ended a day's watch, with a safe ratio | Linux queues a blocked signal even if it is ignored, and the report did not know how long it had watched | An ignored SIGHUP stays ignored. A guest whose watch is cut short, by a signal or an error, keeps its figures but has no safe ratio. The JSON has `watched_seconds` |
| virtio-mem counted as RAM, and a guest with ivshmem or an NVDIMM had no estimate | Every large block passed for RAM | `assess/ram_blocks` leaves out the blocks that the command line gives to devices, and unreserved ones beside plain RAM. It refuses where it cannot tell |
| Beyond 255 guests, running ones "have ended" | It ran out of descriptors, and took any failure for an end | It raises its soft limit, and names any other failure |

Taking the mappings alone for the size would be wrong too: large video memory is mapped as RAM is, and would count as idle. So the lesser of the two holds, which errs on the careful side after a hot-plug.

The first fix left any ignored signal ignored. A script's background jobs ignore SIGINT, so `kill -INT` no longer ended them; the soak showed that.

**Cost.** Ctrl-C no longer gives a safe ratio, and the command then exits with 1.

**Limits.** Only QEMU's monitor, which `assess` does not use, knows that a DIMM was unplugged while its back end stays. libvirt and Proxmox delete it. After an unplug, video memory above 16 MiB counts as RAM.
