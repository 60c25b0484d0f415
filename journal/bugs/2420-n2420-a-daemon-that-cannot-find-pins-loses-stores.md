# N2420: A daemon that cannot find pins evicts all the same

This is what remained of [K1](1301-k1-pinned-stores.md). It is fixed.

## How it showed

A guest ran, and its daemon restarted without `CAP_BPF`, `CAP_PERFMON`, `CAP_SYS_ADMIN` and `CAP_SYS_NICE`. Another thread held a `process_vm_writev` between its pin and its copy, while the guest read its other pages. That store was lost. A new program at the memory socket was admitted to the same risk.

## Cause

Only the launcher's request was refused. The pager logged a warning, and took "no search" for "no pin".

## Fix

The daemon chooses its search once, as it starts (`host/pager/pin_search.h`). With none:

| Case | What happens |
|---|---|
| A new guest, by the launcher or at the memory socket | It is refused, and told which capabilities are missing |
| A reload beside a paged guest | It is refused, and the running daemon stays |
| A start beside a paged guest, as after a crash | The guest is served, and no page is evicted. Each fault gets a frame, by the overdraft that a fully pinned guest has |
| `status` | `NO_PAGING`, which is critical while a paged guest is attached |

The next daemon that has the rights shrinks those guests to their limits. They can also migrate away.

`up` and `bench` take `--may-lose-pinned-stores`, so that a user without root can try paged RAM. They pass it on in their hosts' command lines, so no config keeps it. A host of any other cluster refuses it. It changes nothing where a search works.

## Options

| For a start beside running guests | Result |
|---|---|
| Evict, and warn | The bug: 5 runs of 5 lost a store in each of the two tests of `PinnedStore` |
| Refuse to start | On paper: each guest freezes at its next fault, and every swap disk of the host with it. Only a refused reload leaves a daemon |
| Serve, and hold guests to their limits | On paper: each freezes once it is at its limit, which an overcommitted guest always is |
| Report every victim as pinned | On paper: the overdraft comes only after 2 s and a whole lap of failed evictions, and again for each doubling. A lap of 10 GiB is 2.6 million pages |
| **Serve, evict nothing, and grant each fault a frame** | Chosen |

## Cost

Such a guest can grow to its whole RAM, and an overcommitted host has less than all of its guests together. So the kernel's OOM killer may act if nobody heeds `status`. It takes an operator who removes the rights that the packaged unit names, and then restarts the daemon beside guests. Those guests also get no prefetches beyond their limits.

## Test

`no_pin_search_test` covers each row of the first table, and the flag. `test_a_running_guest_goes_on_and_keeps_a_pinned_store` failed with "the store is lost" before the fix. `tests/kernels/under_systemd.py` starts the packaged unit as root and as another user.
