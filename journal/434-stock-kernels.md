# 434. Tests on the kernels that users run

## The problem

The pager depends on details of userfaultfd and KVM, and nearly everything had run on one kernel. The guard against nested guests had never met a KVM that offers nesting, and it did not work.

## Options

| Option | Result |
|---|---|
| Programs and libraries copied into an initrd, as `old_kernel_test` does | Enough for one program. A cluster needs Python, etcd and QEMU too |
| Debian's generic kernel under QEMU's emulation, with this machine's `/usr` and the project shared read-only | Kept. It needs no KVM here, and a boot costs about 10 s of CPU |
| Several emulated processors under KVM | An earlier trial saw guests reset, with and without tierswap. So the tests under KVM get one processor, and the others four |

## What it showed

- The test of nesting failed on 6.1 before the guard was mended, and passes on 6.1 and 6.12 since. It first checks that an unpaged guest is offered nesting.
- With one processor, no guest was reset and no word was wrong. Five runs ended, three on 6.1 and two on 6.12, with 15 kills of the daemon under a guest that was reading its memory back. That is too few to rule out a rare reset.
- Six more runs timed out while the machine was five to ten times overloaded, because the emulated daemons did not answer in time. Tests with four processors did the same, in the start of their cluster. So this target needs idle cores, and does not gate CI.
- `unreadable_page_test` was left out. It damages pages on the local disk and waits for a complaint, and once none came. Probably the pages had moved on during the slow setup. It tests nothing of the kernel.
