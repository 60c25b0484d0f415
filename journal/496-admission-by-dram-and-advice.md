# Admission by DRAM, and advice on moves

## The problem

A host that was capped at 200 MiB admitted guests that held three times as much, and was HEALTHY. No host knew how much DRAM it had, and nothing told a scheduler which VM to move.

## Where to refuse

| Option | Verdict |
|---|---|
| When the VM is added | Too early: it may become a swap disk, and its entitlement is not known. Not built |
| In the launcher, from the host's status | Guests that start together all see the same room. Not built |
| When the guest attaches, by the sum of the budget's members | A guest becomes a member some turns later, and is none while the daemon restarts. Not built |
| When it attaches, with a reservation that lasts until it exits | Chosen. The guest's lock file holds the number, so the next daemon reserves it too |

The sum of minimums is what is promised. Entitlements may exceed the DRAM, and then shrink in proportion, as under a cap.
A revert to a snapshot starts a new QEMU, which an overpromised host would have refused for good. So a namesake may take a guest's place for 10 s, unless another has been admitted meanwhile.

A first version checked a new minimum after it had noted the new entitlement, so a refused `vm set` changed that. The test caught it.

## Advice

A host's need is its budget, less its spare memory, plus the pages that its guests miss while it stalls. The advice is greedy: the worst host first, the smallest guest that ends its shortage, to the host with the most headroom.
A move alone often gains nothing, because the budget is the sum of the entitlements and leaves with the guest. So the advice also raises entitlements.

In simulation, two hosts had DRAM for 5,120 pages each, and reads took 200 µs. Four guests were on the first.

| Working sets, in pages | Estimated need of the first host | Steps | Mean stall before | After |
|---|---|---|---|---|
| 4 x 1,600, and 800 | 7,085 | 2 moves, 2 raises | 2.3% | 0 |
| 2,000, 2,000, 1,500, 600, and 1,200 | 6,572 | 1 move, 2 raises | 1.7% | 0 |

The estimate is 8 to 11% above the truth, so the first case moved two guests where one would have done. Asked again, it advised nothing. These guests read uniformly, and real ones were not tried.

There is no central server. Hosts could publish their load in etcd, but 400 of them would write all day for a rare question. So the host that is asked polls the others. The price is that a host's key can see every guest's memory use.
