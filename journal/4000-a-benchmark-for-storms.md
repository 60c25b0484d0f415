# 4000 A benchmark for storms, and where their time goes

## The problem

One build stalled 8 to 35% in `kestrel-aged`, since all nodes shared a virtual disk that tires. And the report's mean hid that most of a stall could lie in one second.

## The choice

- Each node gets [a steady drive](3950-a-steady-drive.md), which is a stand-in in memory.
- `kestrel-week` and `kestrel-gaps` part the two cases that `kestrel-aged` mixes. `kestrel-minute` has the storm's full length.
- Each guest keeps its stall in 1,024 slices of time, from which the report cuts the first second and the tenths.
- `--limits capped` runs the shipped `sharing` under a cap. `--rest` pauses after the warm-up, and then times 250 ms of writes.

To repeat a row: `python3 -m tests.measurements.storm_row --detail "kestrel-aged --steady-drive --limits capped"`.

All figures are from processes on four fresh virtual machines, A to D, with 32 cores and 128 GiB. They ran nothing else, but shared their hosts. *Old* is 9e606084 with only the benchmark added and its pools' threads named. *New* has this round's changes to the data path.
Runs have the steady drive and capped limits unless marked. On A, that drive still cost a small write 10 µs too much. No run that finished had a wrong, lost or refused page.
**Only the runs on C were old and new in turn.**

## Where the time goes

The limit is the trace's own length: 3.75 s in the `kestrel` storms, 23.4 s in `surge`, and 11.7 s in `overload`, whose pool is meant to be too slow. Kestrel's records are about 200 MB/s, a tenth of the drive's rate.
Each row is one run, with little or no stolen time unless marked \*. The shares and cores hold until 90% of the guests were done. The loop's includes polling. Sending was not timed apart.

| Build | Scenario | Half; 90%; last done, s | Wait p50; p99, µs | Waiting for a frame; room; first touch, % | Loop, % | Cores: host; pool | Drive, %; MB/s written; read |
|---|---|---|---|---|---|---|---|
| Old, A | `kestrel-week` | 3.89; 3.96; 4.06 | 109; 3,868 | 1.2; under 0.1; 1.5 | 84 | 7.5; 1.3 | 38; 355; 355 |
| Old, A | `kestrel-aged` | 4.84; 5.35; 5.46 | 87; 50,119 | 11.7; 5.4; 1.9 | 83 | 6.4; 0.6 | 40; 252; 475 |
| Old, C | `kestrel-aged` | 4.05; 4.27; 4.36 | 97; 29,854 | 3.0; 1.9; 1.6 | 86 | 7.2; 0.7 | 48; 306; 572 |
| Old, C | `kestrel-gaps` | 4.80; 5.51; 5.64 | 75; 57,876 | 10.6; 7.3; 1.6 | 95 | 6.7; 1.2 | 41; 238; 510 |
| Old, A | `kestrel-full` | 3.88; 3.89; 3.94 | 112; 2,113 | 0.1; 0; 1.7 | 67 | 8.7; 2.6 | 30; 241; 348 |
| Old, A | `surge` | 23.88; 23.92; 23.93 | 307; 2,585 | 0; 0; 0.7 | 64 | 5.5; 2.0 | 33; 350; 306 |
| Old, A | `overload` | 18.55; 18.63; 18.68 | 82; 25,119 | under 0.6; 30.1; 4.0 | 8 | 0.3; 1.3 | 2; 24; 16 |
| New, D | `kestrel-week` | 3.80; 3.81; 3.83 | 218; 1,728 | 0; 0; 0.7 | 81 | 8.0; 1.8 | 52; 433; 536 |
| New, C | `kestrel-aged` | 3.80; 3.81; 3.82 | 259; 2,901 | 0; 0; 0.7 | 74 | 7.7; 1.3 | 74; 447; 914 |
| New, C | `kestrel-gaps`\* | 4.37; 4.85; 5.05 | 100; 45,973 | 11.4; under 0.4; 1.7 | 82 | 7.9; 1.4 | 48; 288; 584 |
| New, D | `kestrel-full` | 3.83; 3.84; 3.85 | 290; 2,738 | 0; 0; 0.7 | 69 | 8.4; 2.6 | 34; 246; 396 |
| New, D | `overload` | 18.57; 18.71; 18.76 | 79; 25,119 | under 0.5; 30.2; 3.9 | 7 | 0.3; 1.3 | 2; 24; 15 |

With only gaps, the old build's loop was saturated while its drive was under half busy. A storm's guests all have the same work, so the last ones are those that waited longest; why it was those was not traced.

## Every run

Lists are in the order of the runs. *Stolen* is the processor seconds that the hypervisor withheld in a whole run. On A it is known only for each round of six scenarios: 36, 18 and 603 s. Stall is of the storming guests, or of all in `servers` and `vms`, whose p99 is also of all.

| Scenario | Build | Stall, % | First second; worst tenth, % | Swap-out p99.9, ms | Longest wait, ms | Bystanders' p99, ms | Wear | Stolen, s |
|---|---|---|---|---|---|---|---|---|
| `kestrel-aged` | Old, A | 16.4, 19.6, 63.3 | 6, 4, 68; 37, 36, 74 | 112, 154, 387 | 114, 156, 821 | 2.18, 2.30, 2.00 | 0.57, 0.55, 0.20 | |
| | Old, C | 6.65, 7.86, 25.7 | 3, 5, 15; 19, 16, 32 | 112, 173, 188 | 98, 100, 125 | 2.05, 2.30, 1.83 | 0.63, 0.41, 0.33 | 1, 54, 181 |
| | New, C | 0.70, 0.68, 0.72 | 0.8, 1.0, 0.9; 0.9, 1.4, 1.4 | 61, 58, 58 | 12, 15, 18 | 0.69, 0.71, 0.67 | 0.75, 0.80, 0.73 | 2, 0, 27 |
| The same, pool at 50 MB/s | Old, B | 12.3, 23.7 | 4, 7; 33, 43 | 183, 307 | 117, 247 | 2.18, 2.24 | 0.37, 0.32 | 29, 36 |
| | New, D | 0.65 | 0.9; 1.3 | 130 | 75 | 0.69 | 0.45 | 0 |
| `kestrel-gaps` | Old, A | 25.9, 33.1, 34.5 | 24, 30, 13; 59, 61, 56 | 178, 266, 194 | 158, 153, 183 | 2.30, 2.24, 1.63 | 1.10, 1.00, 0.81 | |
| | Old, C | 20.5, 29.3, 36.6 | 18, 23, 25; 44, 57, 51 | 133, 178, 218 | 164, 180, 217 | 2.11, 2.37, 2.05 | 1.13, 1.04, 0.91 | 1, 1, 32 |
| | New, C | 5.20, 17.0, 13.8 | 3, 4, 7; 14, 26, 31 | 87, 126, 94 | 121, 149, 82 | 0.77, 1.12, 0.79 | 1.08, 1.03, 1.15 | 53, 86, 31 |
| The same, real disk, direct, rested 30 s | Old, B | 58.5, 18.1 | 36, 5; 72, 38 | 528, 211 | 378, 209 | 3.35, 1.09 | 0.22, 0.56 | 286, 12 |
| | New, D | 14.3 | 1.4; 30 | 579 | 507 | 1.06 | 0.79 | 0 |
| | Linux's swap file, B | 14.3 | 15; 18 | | 24 | 1.50 | | 1 |
| `kestrel-week` | Old, A | 3.48, 2.89, 25.2 | 8, 8, 31; 12, 11, 37 | 106, 100, 173 | 74, 59, 215 | 0.79, 0.87, 1.68 | 0.77, 0.73, 0.42 | |
| | Old, A, fixed limits | 7.00 | 27; 44 | 94 | 140 | 0.63 | 1.00 | 3 at most |
| | New, D | 0.68 | 0.9; 1.2 | 55 | 37 | 0.49 | 0.85 | 3 |
| `kestrel-full` | Old, A | 1.95, 1.84, 2.36 | 4, 5, 7; 5, 8, 8 | 112, 75, 173 | 50, 19, 68 | 0.45, 0.42, 0.35 | 1.57, 1.50, 1.62 | |
| | Old, A, real disk, direct | 6.13 | 10; 20 | 158 | 110 | 0.65 | 1.54 | 4 at most |
| | New, D | 0.71 | 1.0; 1.6 | 75 | 9 | 0.35 | 1.56 | 0 |
| `surge` | Old, A | 0.80, 0.71, 0.85 | 3, 2, 5; 1.5, 1.2, 2.4 | 58, 63, 103 | 93, 85, 205 | 3.16, 3.35, 3.45 | 2.07, 2.06, 2.06 | |
| | Old, A, real disk, direct | 0.86 | 1.9; 1.7 | 145 | 90 | 2.51 | 2.06 | 4 at most |
| `overload` | Old, A | 40.6, 35.4, 38.7 | 6, 6, 6; 68, 62, 66 | 516, 501, 487 | 112, 103, 147 | 2.37, 1.88, 1.88 | 2.00, 2.00, 2.02 | |
| | New, D | 35.0 | 3; 61 | 126 | 102 | 1.94 | 2.00 | 1 |
| `servers` | Old, B | 3.29, 3.56, 2.87 | | 63, 87, 67 | 29, 57, 37 | 0.87, 0.97, 0.69 | 0.65, 0.61, 0.68 | 60, 85, 1 |
| | Old, C | 2.80, 3.65, 3.11 | | 63, 79, 58 | 33, 57, 30 | 0.65, 0.97, 0.77 | 0.66, 0.66, 0.63 | 1, 30, 25 |
| | New, C | 2.55, 2.52, 2.79 | | 45, 34, 43 | 17, 11, 12 | 0.63, 0.63, 0.73 | 0.63, 0.67, 0.64 | 64, 1, 2 |
| `vms` | Old, B | 2.95, 3.19, 2.68 | | 119, 97, 75 | 116, 62, 71 | 0.94, 1.09, 0.73 | 0.69, 1.34, 1.43 | 85, 21, 0 |
| | New, D | 1.33 | | 40 | 12 | 0.56 | 0.45 | 1 |

Ping-pong was 0.1% at most in every storm. In `servers` on C it was 0.7, 1.3 and 1.1% before, and 0.9, 1.0 and 0.9 after. In `vms` it was 1.3, 1.7 and 1.1 before, and 1.7 after.
The rested disk took 559 and 4,748 MB/s in the old runs, 3,929 in the new one, and 5,421 for Linux.
On A, a build with only the first fix of the onset stalled 1.42% in `kestrel-week`, 15.5 in `kestrel-aged` and 33.1 in `kestrel-gaps`, once each.

## What this shows

- **Three runs do not always agree within 1.5 times.** They did for the new `kestrel-aged` and for `servers`, and for the old `kestrel-gaps` on A, `kestrel-full`, `surge` and `overload`. Each set that did not has a run with 30 s or more stolen. A saturated loop is probably that sensitive to its core. But the old `kestrel-aged` also stalled 6.65% on C and 16 to 20 on A, which is not explained. So compare builds only in turn, on one machine.
- **The disk explains `surge` and `kestrel-full`, as far as these runs can say.** With a drive for each node, the old build stalls under 1% and about 2%, where an earlier study saw 25% and up to 53% on a shared disk. But that study had fixed limits, and A's real disk was quick enough for `surge`, so the slow case was not reproduced.
- **The default sharing changes a storm.** In the old `kestrel-week` the onset is smaller, and the loop is 84% busy against 53. Probably the idle guests lend memory, and so swap out too.
- **Wear within the storm rose in `kestrel-aged`,** from 0.63 in the old build's clean run to 0.73 to 0.80, and in `kestrel-week` from about 0.75 to 0.85. More is demoted within the six seconds that are measured. Whether the old build only does that later was not measured.

## What stands in the way

- `kestrel-gaps` misses 5% in all three runs. Guests wait for frames, while the loop is 77 to 84% busy and the drive about half. Each of those runs lost 31 s or more.
- On the real disk it is only level with Linux, which neither syncs nor encrypts, and its longest wait was 507 ms against 24. That is one run each, on different machines.
- The swap-outs' p99.9 is over 50 ms in every storm.
- **`kestrel-minute` has no figure.** Its only run was ended after 330 s, with 730 s stolen, and how far it had come is not known. The new build did not run `surge` here.
