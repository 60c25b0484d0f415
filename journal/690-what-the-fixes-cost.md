# What the fixes cost

Each bug's page has its own cost. This one has the total, against b3085a4, and says what an operator must do.

## Speed

This is the total for all the fixes. The builds of b3085a4 and 3185f596 took turns, three times each, on one virtual machine with 32 cores that ran nothing else. Fixes after 3185f596, such as N996 in `host rm`, were not measured.

| Every run, in order | Before | After | Medians | After over before |
|---|---|---|---|---|
| Mean stall on `servers`, memory guests, % | 1.49, 1.39, 1.51 | 1.54, 1.69, 1.56 | 1.49 to 1.56 | 1.05 |
| Median swap-out there, ms | 3.55, 3.55, 3.65 | 4.73, 4.87, 4.34 | 3.55 to 4.73 | 1.33 |
| Processor seconds in the daemons there | 67.6, 63.8, 67.3 | 90.2, 96.4, 90.5 | 67.3 to 90.5 | 1.34 |
| Mean stall on `steady`, swap disks, % | 2.39, 2.33, 2.52 | 3.13, 3.79, 3.40 | 2.39 to 3.40 | 1.42 |
| Median swap-out there, ms | 1.45, 1.41, 1.50 | 6.49, 7.50, 6.88 | 1.45 to 6.88 | 4.74 |
| Processor seconds in the daemons there | 385, 382, 387 | 451, 457, 455 | 385 to 455 | 1.18 |
| Durable NBD writes of 4 KiB a second, at depth 1 | 2,604, 2,300, 2,372 | 515, 527, 527 | 2,372 to 527 | 0.22 |
| The same at depth 32 | 27,663, 31,406, 26,202 | 9,975, 9,940, 10,244 | 27,663 to 9,975 | 0.36 |
| Filling a disk of 256 MiB through 32 MiB of local NVM, MiB a second | 276, 268, 251 | 105, 116, 106 | 268 to 106 | 0.39 |
| Overwrites of its pages a second, most of them in the pool, at depth 1 | 764, 731, 699 | 191, 187, 191 | 731 to 191 | 0.26 |
| The same at depth 32 | 9,837, 9,444, 9,451 | 3,573, 3,569, 3,432 | 9,451 to 3,569 | 0.38 |

By the medians, a swap disk's writes became 2.5 to 4.5 times slower, and guests with swap disks stall 42% more. Memory guests stall 5% more, which is less than the spread of either build's runs. In no row do the two builds' ranges overlap.
No run of `servers` or `steady` had a wrong, lost or refused page, and fio reported no error.

The machine was quiet. Its cores waited for their host's for 15, 5 and 19 s in the old build's runs, and for 2, 44 and 10 s in the new build's. Each run took about 190 s on 32 cores, so that is under 1% of their time. The run that waited 44 s had the new build's highest stall on both workloads.

The first six rows are from these commands. The others are from fio's `nbd` engine, on one disk of a local cluster with one host and three pool nodes. Each row of random writes ran for 5 s.

    build/tierswap bench workloads/servers.toml --guests memory
    build/tierswap bench workloads/steady.toml --guests nbd

The tables below are history: each measured a part of the fixes, at another time.

### The first fixes

The old build and the new took turns, three times each, on one virtual machine with 32 cores. The new build had the first fix of every bug, but not the mends that the attacks on them led to.
The machine's cores waited for their host's: 741, 212 and 162 s in the old build's runs, and 564, 13 and 2,132 s in the new build's. So the figures for stall are noisy, and the last run of the new build most of all.

| Every run, in order | Before | After |
|---|---|---|
| Mean stall on `servers`, memory guests | 2.2, 2.2, 2.1% | 2.4, 1.9, 4.9% |
| Mean stall on `steady`, swap disks | 8.2, 3.9, 2.8% | 10.2, 3.0, 23.8% |
| Median swap-out there | 5.0, 2.1, 1.5 ms | 21.1, 6.5, 59.6 ms |
| Durable NBD writes of 4 KiB a second, at depth 1 | 1,611, 1,866, 1,963 | 328, 464, 205 |
| The same at depth 32 | 19,297, 16,432, 23,321 | 6,011, 8,501, 5,190 |

No run had a wrong, lost or refused page. The writes are fio's, for 5 s on one disk of a local cluster. Their medians fell to 0.18 and 0.31 times the old rate.
A swap disk's write now takes four syncs where it took one: [W3](bugs/503-w3-an-acknowledged-commit-undone.md) seals each commit, and [W4](bugs/504-w4-a-slightly-old-disk.md) records it in the pool. A memory guest's takes two.
These runs are too noisy to say by how much stall has changed.

### The later fixes

Signatures ([S2](bugs/552-s2-one-pool-key-harms-any-host.md)), the third record of a catalog ([N617](bugs/617-n617-a-moment-old-disk-beside-an-empty-one.md)) and the other fixes with pages from 700 on were measured in the same way, against the build before them. That machine was quiet.

| Every run, in order | Before | After |
|---|---|---|
| Durable NBD writes of 4 KiB a second, at depth 1 | 573, 568, 587 | 561, 560, 512 |
| The same at depth 32 | 9,192, 8,915, 9,510 | 9,308, 8,898, 8,135 |
| Filling a disk of 256 MiB through 32 MiB of local NVM, MiB a second | 132, 136, 137 | 113, 106, 106 |
| Overwrites of its pages a second, most of them in the pool, at depth 1 | 315, 282, 306 | 188, 178, 192 |
| The same at depth 32 | 4,751, 4,217, 5,198 | 3,701, 3,242, 3,216 |
| Mean stall on `steady`, memory guests | 1.10, 1.09, 1.12% | 1.24, 1.08, 1.12% |
| Processor seconds that the benchmark reports there | 84, 83, 86 | 102, 90, 94 |

By the medians, local writes became 2 to 3% slower, filling the pool 22%, and overwrites of pool pages 32 to 39%. Stall did not change. No run had a wrong, lost or refused page.
The mends that came from attacks on these fixes were only partly in the build that was measured.

### The fixes after those

All later fixes up to the last one for [N880](bugs/880-n880-an-old-disk-with-its-marker.md) were measured together, on a quiet machine, against the build that had the fourth check of the promises.

| Every run, in order | Before | After |
|---|---|---|
| Durable NBD writes of 4 KiB a second, at depth 1 | 535, 495, 500 | 471, 461, 478 |
| The same at depth 32 | 10,227, 9,134, 8,625 | 8,985, 8,688, 8,304 |
| Filling a disk of 256 MiB through 32 MiB of local NVM, MiB a second | 102, 106, 100 | 93, 93, 101 |
| Overwrites of its pages a second, at depth 1 | 198, 181, 184 | 154, 170, 171 |
| The same at depth 32 | 3,419, 3,290, 3,533 | 2,862, 3,188, 3,167 |

By the medians, each became 5 to 9% slower. The ranges overlap for local writes at depth 32 and for filling. Stall was not measured.

## Formats

The format of disks has gone from 5 to 6, the protocol of messages from 4 to 5, and the version of etcd's records from 2 to 3. This build refuses an older disk or peer, and an older build refuses these. There is no upgrade in place.

- Stop the guests, and make the cluster anew. That includes the disks of etcd's members ([N713](bugs/713-n713-a-revoked-key-at-a-members-address.md)).
- A cluster without pool nodes needs `has_pool = false` in each host's config. `tierswap init` writes that.
- Run `pool drain`, `pool rm` and `host rm` in a folder that has `keys/ca.key`, since their orders are signed.
- Print a swap disk's options again with `tierswap vm show NAME --qemu`. They now say that the client is a hypervisor.
- A program of your own that attaches as a memory guest must take its lock as [the formats](../src/attach/README.md) now describe.
- Scripts must expect commands to fail where they cannot tell. `vm ls` fails while a host or etcd is down, `vm rm` without a majority of the pool, and `keys revoke` until every node has confirmed.
- A scheduler must repeat a change that [the API](../docs/api.md#errors) answers with `overtaken`.
- Load `packaging/alerts.yml` again, since it has new alerts.
