# New hostile workloads, and the held-out ones again

## The problem

Placement, storage and sharing have all changed since [journal 311](311-hostile-and-held-out-workloads.md), and their authors knew its scenarios. A second independent review read the documents, but neither the code nor the newer journal.
It wrote [nine more scenarios](../workloads/hostile/README.md), and ran those and the three that are held out. No scenario was changed after its first run.
Six were written blind. `front-ends`, `expiries` and `readers` came after their first results, and fill a host with the guests that had done worst.

The bounds apply to medians of three runs. `heat` may stall 1.1 times as much as `naive` plus a tenth of a point, and write 1.25 times its NVM bytes.
Nothing may be wrong, lost or refused, no guest may wait a second, and no host may exceed its budget. No guest should lose more than half a point to sharing.

## Method

Each row is one virtual machine of 8 cores, on which the contenders ran in turn. A cell of stall lists every run in order, other figures are medians, and **bold** marks a breach.
Other tenants took up to 29% of a machine's processor time, and equal runs differed by up to a factor of 2.5. Compare figures only within a row.

The tiers are 78 to 83% full. That is calculated, not measured: the random bytes of the pages that cannot be resident, and 128 bytes of index for each, over the files without their first 4 MiB.

## Verdict on 70aeeba

- **Nothing was wrong, lost or refused** in any of the 190 runs of both rounds. No host exceeded its budget, no guest waited 0.2 s, and no swap-out took 0.5 s.
- **`heat` breaks the bound on stall on `seesaw`,** at 1.27 times `naive`'s. It lost all three pairs, and broke the bound in the first round too.
  The two guests that read at random stall 28% against 19%. `heat` has fewer demand faults in all, but 17,000 to 20,000 from the pool against 7,000 to 12,000, so its choice of tier is the first suspect.
- **`heat` breaks the bound on bytes on `readers`,** at 1.31 times, after 1.20 in the first round. `half-patterns` is close in both rounds, at 1.20.
  A guest that stalls less does more work, but that explains only about 5 of the 31 points.
- **The held-out scenarios meet the bounds, but not the targets against `naive`.** Stall is 1.06 times `naive`'s where the aim is 0.8, and 0.98 times on scattered pages where it is 0.6.
  These machines cannot settle it. More time was stolen from `heat`'s runs, and `heat` has only 0.65 and 0.72 times `naive`'s demand faults.
  But `naive` has also improved. In the first round it prepaged 70,000 pages and used a third of them, and it now writes a third fewer bytes. So the earlier ratios of about 0.7 may have flattered `heat`.
  The worst guest stalls 4.0, 4.6 and 5.3% under `heat`, in the table's order, and 4.0, 4.0 and 14.8% under `naive`. The aim is 3%, and 0.6% for the mean.
- **Prefetches now pay.** With fixed limits, 81 to 93% are used in every row that counts them. With shared limits it is 65% on `held-out` and 55% on `seesaw`.
- **Wear on nearly full tiers misses its aim of 2.5** on six of the nine new scenarios, under both policies. Guests that read are the worst case. On `readers` nearly every page that leaves a guest is written again although it is unchanged,
  and demotion then writes as much again. That is 80 MiB a second, or 21 bytes for each dirty byte.
- **Sharing gains little here:** 0.73 to 1.01 times the stall of fixed limits, where the aim is 0.33. The guests that lose over half a point stall 5 to 17% anyway, and vary by more than that between equal runs.
  On `half-patterns` they are the garbage collectors in both rounds, so that loss may be real. The guests of `seesaw` that only lend lose at most 0.29.
- **Bursts:** beside the jobs of `stampede`, the quiet tenants' 99th-percentile wait is 0.9 ms. The jobs stall 17%.

| Scenario | Stall %: `heat` | `naive` | Ratio | NVM MiB: `heat`, `naive` | Ratio | NVM bytes per dirty byte | Swap-ins against `naive` | Prefetches used | `heat` at 6b03f82: stall %; NVM MiB | Most time stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `half-patterns` | 6.80 7.11 11.20 | 9.12 16.09 12.80 | 0.56 | 1,662, 1,389 | 1.20 | 8.3 | 1.23 | 81% |  | 6% |
| `front-ends` | 5.50 3.81 4.09 | 7.96 4.14 4.55 | 0.90 | 461, 471 | 0.98 | 1.3 | 1.04 | 82% |  | 13% |
| `readers` | 9.86 8.15 6.38 | 19.04 12.23 11.91 | 0.67 | 1,968, 1,503 | **1.31** | 21.1 | 1.27 | 82% |  | 12% |
| `small-disks` | 7.47 18.83 12.82 | 18.46 23.06 23.46 | 0.56 | 1,268, 1,078 | 1.18 | 3.3 | 1.31 | 89% | 8.26 17.59 12.25; 1,230 | 29% |
| `stampede` | 6.93 8.36 5.56 | 10.63 13.91 8.58 | 0.65 | 4,341, 4,033 | 1.08 | 3.0 | 1.09 | 89% | 10.25 5.92 10.03; 4,131 | 8% |
| `seesaw` | 5.45 4.11 6.25 | 4.29 3.65 4.93 | **1.27** | 592, 837 | 0.71 | 4.1 | 0.90 | 85% |  | 4% |
| `swap-disks` | 8.23 5.79 5.85 | 10.62 7.56 8.88 | 0.66 | 719, 682 | 1.06 | 2.7 | 1.66 | Not counted | 5.19 4.86 5.72; 727 | 6% |
| `held-out` | 2.09 1.90 1.30 | 1.80 1.54 1.80 | 1.06 | 492, 416 | 1.18 | 0.5 | 1.10 | 83% |  | 4% |
| `held-out-scattered` | 2.51 1.40 1.71 | 1.77 1.75 1.68 | 0.98 | 497, 445 | 1.12 | 0.5 | 1.08 | 82% |  | 6% |
| `held-out-backup` | 4.24 1.73 1.92 | 4.82 3.07 4.21 | 0.46 | 1,039, 935 | 1.11 | 0.7 | 1.05 | 93% |  | 6% |

| Scenario | Stall %: fixed limits | Shared | Ratio | Largest loss of one guest, in points | Guests that lose over 0.5 |
|---|---|---|---|---|---|
| `half-patterns` | 6.80 7.11 11.20 | 5.17 13.38 7.20 | 1.01 | **1.01** | 3 of 16 |
| `recency` | 5.09 5.41 4.70 | 5.12 5.12 4.75 | 1.01 | 0.43 | 0 of 18 |
| `stampede` | 6.93 8.36 5.56 | 7.90 6.80 5.31 | 0.98 | **1.75** | 3 of 20 |
| `seesaw` | 5.45 4.11 6.25 | 5.00 4.09 4.80 | 0.88 | 0.29 | 0 of 20 |
| `held-out` | 2.09 1.90 1.30 | 1.39 1.08 1.46 | 0.73 | 0.23 | 0 of 60 |

A swap disk's prefetched page counts as two swap-ins, one into DRAM and one from it, so the ratio on `swap-disks` is too high.

## The first round, on b4606d7

| Scenario | Stall %: `heat` | `naive` | Ratio | NVM MiB: `heat`, `naive` | Ratio | NVM bytes per dirty byte | Swap-ins against `naive` | Prefetches used | `heat` at 6b03f82: stall %; NVM MiB | Most time stolen |
|---|---|---|---|---|---|---|---|---|---|---|
| `half-patterns` | 6.18 5.96 6.00 | 12.07 10.75 11.77 | 0.51 | 1,685, 1,408 | 1.20 | 8.6 | 1.20 | 81% | 9.82; 2,045 | 2% |
| `recency` | 5.29 4.13 4.91 | 5.46 4.26 6.10 | 0.90 | 807, 744 | 1.09 | 1.5 | 1.15 | 77% | 5.40; 823 | 2% |
| `front-ends` | 8.63 6.06 7.94 | 8.30 7.07 6.29 | **1.12** | 464, 470 | 0.99 | 1.4 | 1.07 | 78% | 8.73; 443 | 12% |
| `expiries` | 5.20 5.22 5.08 | 8.00 5.60 5.67 | 0.92 | 310, 324 | 0.96 | 1.6 | 1.09 | 82% | 4.95; 313 | 2% |
| `readers` | 2.22 2.28 2.36 | 5.57 5.91 5.67 | 0.40 | 1,984, 1,650 | 1.20 | 23.5 | 1.24 | 83% | 3.45; 2,963 | 0% |
| `small-disks` | 9.04 6.08 8.35 | 9.16 14.03 14.41 | 0.60 | 1,326, 1,295 | 1.02 | 3.6 | 1.12 | 85% | 6.14; 1,306 | 12% |
| `stampede` | 5.45 9.29 9.31 | 8.97 15.48 9.70 | 0.96 | 4,242, 4,191 | 1.01 | 3.0 | 0.90 | 86% | 6.46; 4,200 | 11% |
| `seesaw` | 4.70 2.88 2.22 | 4.56 2.15 2.14 | **1.34** | 741, 1,034 | 0.72 | 4.5 | 0.94 | 64% |  | 0% |
| `swap-disks` | 4.67 11.35 5.84 | 8.70 10.02 9.48 | 0.62 | 723, 675 | 1.07 | 2.7 | 1.67 | Not counted | 4.05 3.84; 748 | 13% |
| `held-out` | 2.20 1.78 1.69 | 2.65 2.25 2.40 | 0.74 | 598, 615 | 0.97 | 0.5 | 1.03 | 67% | 3.12; 631 | 12% |
| `held-out-scattered` | 1.24 1.64 1.79 | 1.53 3.05 2.61 | 0.63 | 671, 631 | 1.06 | 0.5 | 1.05 | 63% |  | 2% |
| `held-out-backup` | 2.71 2.67 2.69 | 4.95 3.91 3.81 | 0.69 | 1,145, 1,264 | 0.91 | 0.8 | 1.06 | 84% |  | 6% |

| Scenario | Stall %: fixed limits | Shared | Ratio | Largest loss of one guest, in points | Guests that lose over 0.5 |
|---|---|---|---|---|---|
| `half-patterns` | 6.18 5.96 6.00 | 5.73 6.45 7.24 | 1.08 | **0.98** | 4 of 16 |
| `recency` | 5.29 4.13 4.91 | 4.80 3.47 4.60 | 0.94 | **0.75** | 1 of 18 |
| `small-disks` | 9.04 6.08 8.35 | 4.16 5.72 5.32 | 0.64 | 0.12 | 0 of 16 |
| `stampede` | 5.45 9.29 9.31 | 4.75 8.55 8.66 | 0.92 | **0.64** | 2 of 20 |
| `seesaw` | 4.70 2.88 2.22 | 2.85 2.29 2.30 | 0.80 | 0.15 | 0 of 20 |
| `held-out` | 2.20 1.78 1.69 | 1.60 1.39 2.08 | 0.90 | **0.53** | 2 of 60 |

- **`front-ends` broke the bound on stall, narrowly and on a noisy machine.** The half-life of the victims' scores was then retuned on it, so it is no longer unseen. It passes now.
- **A wrong guess:** the caches of `small-disks` stalled more under `heat` than under `naive`, but a host full of them, `expiries`, does not.
- **Memory follows the load, and does not swing otherwise.** In one more run of `seesaw`, status was read each second. The guests that are busy in turn moved between 36 and 51 MiB with their turns, around an entitlement of 40.
  The guests that always seem about to fit rose steadily to 50 MiB, and the lenders never fell below 35.

## Do the gains since 6b03f82 carry over?

They do where prefetching matters. On `half-patterns` and `readers`, stall fell by a third or more and bytes by 18 and 33%, against one old run that followed the others.
Elsewhere the two commits cannot be told apart, with one exception: **swap disks stall more,** 5.9% against 5.2%, and did so in all three pairs.
The old run of `held-out` lost 12% of its processor time, and says nothing.

## Not checked

Tiers above 85% and recovery from them, overload, faults, guests under KVM, and any quiet machine. `recency` against `naive`, `expiries`, and `small-disks` with shared limits ran only in the first round.
