# 237 A guest behind KVM's MMU

## The problem

Every guest of the tests and of `bench` was a plain thread or an emulated QEMU. A real guest reaches its RAM through KVM's own page tables, which follow the host's only through MMU notifiers.
KVM may also hand a fault to a kernel worker, and asks for a writable page when its guest only reads. Nothing showed that the pager is right under these conditions, that it sees such a guest's accesses, or that clean pages stay clean.

## Options

| | Why, or why not |
|---|---|
| Boot Linux in QEMU with KVM | The closest to real use, but a stock kernel does not boot on the software KVM of many cloud machines, and it would replay no trace |
| Run the replayer inside the virtual machine | It would need a clock, sleeps and a runtime there |
| A virtual processor makes the first touch, and the host thread checks the page | The host's own accesses would hide a blind tracker, a stale entry in KVM's tables, or a store that passed the write protection |
| **A virtual processor copies the page to a buffer, and back after a write** | The host never touches the RAM. All scenarios, faults and checks apply unchanged |

The machine has an interrupt controller and its interrupts are enabled, as under QEMU, because KVM uses its workers only then. A worker's fault is not counted against the guest's thread,
so a wait is recognised by KVM's own counter, `pf_fixed`.

Each access costs an entry and an exit, and a wait includes them. So stall is somewhat higher than a real guest's. There is one processor, so races between the processors of one guest are not covered.

## The tests, and that they can fail

`tests/kvm_test.py` asserts counts, not times. These are from a software KVM, when the test was written; `naive` then served as a pager that lacks both properties.

| | `heat` | `naive` | The test allows |
|---|---|---|---|
| Swap-outs while a guest only reads, and makes about 9,000 swap-ins | 0 | 8,752 | 256, the resident pages |
| Swap-ins for each cold page, beside a hot set that fits | 1.3 | 2.6 | 2 |

## A wrong guess

The first version failed with EINVAL, and then found no counters. Compiled as C++, Debian 12's `linux/kvm.h` makes each structure that ends in a flexible array four bytes too large, which also changes the numbers of some requests.
