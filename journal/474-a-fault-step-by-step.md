# 474. A fault step by step, and three savings

## The problem

Every redesign of the fault path had lost ([445](445-a-poller-for-all-guests-again.md), [446](446-cheaper-handoffs.md)). So we stamped eighteen points of each fault, to take the small parts one by one.
Designs took turns of 97 ms within a run, several at once and independently, so each has its own figure. All runs were on an AMD EPYC VM of family 25 with 32 cores, otherwise idle.
The commits are "Try waking a guest before its page is there, with fine stamps" and "Let the new handoff, and designs for swap disks, take turns". Means leave out waits of over 3 ms.

| `servers` before, µs | Share | All | Delivery | Lookup, prefetcher | Read | Asking `/proc` | Moving | Decrypting | zstd | Bind, copy, release | Fingerprint | Wake-up |
|---|---|---|---|---|---|---|---|---|---|---|---|---|
| One local page, on the right core | 48% | 121 | 20 | 10 | 11 | 10 | 0 | 6 | 14 | 20 | 4 | 23 |
| The same, on another core | 12% | 292 | 67 | 14 | 11 | 17 | 81 | 11 | 17 | 24 | 6 | 40 |
| With up to three prefetches | 17% | 204 | 36 | 14 | 13 | 13 | 25 | 11 | 27 | 23 | 7 | 30 |
| From the pool | 12% | 459 | 31 | 11 | 300 | 12 | 18 | 5 | 15 | 24 | 5 | 33 |

The profile within those steps is flat. Of a pool read, 68 µs are the send.

**The tail is not the mean.** Waits of over 1 ms are 6 to 9% of the time of the pager's faults on `servers`, and 19% on `vms`.
On `servers` half of such a wait comes after the fault thread's work, a quarter before it, and a sixth is the pool's answer. On `vms` the pool has two fifths to a half.
The lookup and the copy, where a lock or a TLB shootdown would show, have under 2% of it.

## Kept

**The fingerprint is only a hint.** A clean victim's copy is read back anyway ([412](412-reading-a-copy-back-before-an-eviction.md)), so it is now compared, and 32 bits of XXH3 replace the GMAC tag.
The step fell from 4.0 to 2.0 µs, and from 7.1 to 2.5 for the DRAM tier, between two runs. A resident page with a copy takes 12 bytes less. A clean eviction takes up to two decompressions more.

**Waking the guest before its page is there.** The thread is bound, woken and released while the page is missing, and then waits behind the fault thread. So it cannot run while bound, even if the daemon is paused.
Those calls take 15 µs, and a short read hides most of that. A long read does not, since the fault thread may sleep in it.

**Bringing the guest back.** For fifteen faults in sixteen, the fault thread neither asks where the guest is nor moves, and wakes it on its own core.
It does so only if that core has been 70% idle, since a stock scheduler moves a thread just when its core is taken. KVM's workers cannot be bound, so their faults gain nothing from this or from the early wake-up.

| Mean; median; p99, µs | `servers` | `vms` |
|---|---|---|
| Neither | 182; 126; 766 | 157; 89; 997 |
| Waking during the read | 179; 125; 739 | 165; 87; 1,283 |
| Bringing back | 173; 123; 887 | 166; 90; 1,339 |
| **Both** | 162; 113; 853 | 161; 81; 1,306 |

The mean of `vms` follows the pool's tail, and equal designs differed by 4% there. Only 5% of its faults come from another core. Bringing back costs the p99 a seventh on `servers`.

| One host of `servers` on 16 cores | Beside 8 spinning processes | Beside 16 |
|---|---|---|
| Never bring back, in two sets of turns | 187; 127; 924 and 194; 130; 963 | 163; 102; 1,184 and 161; 102; 1,120 |
| **To an idle core** | 186; 123; 1,142 | 162; 103; 1,226 |
| To any core | 184; 117; 1,477 | 155; 96; 1,284 |

Waking during the read gained 8 and 5 µs in those two runs.

## Lost

| For a guest on another core | Such a local fault: mean; p99 | All faults |
|---|---|---|
| Move there, in two sets of turns | 296; 824 and 296; 958 | 202 and 198 |
| Wake it unbound, and follow afterwards at low priority | 279; 1,450 | 221 |
| Wake it on its core just before the copy, and follow afterwards | 234; 841 | 195 |
| The same before decompressing | 279; 1,302 | 209 |
| Bring it back, but still ask each time | 216; 1,040 | 188 |
| Bring it back, and ask every 200 ms | | 183 |

The third row is the one to try for cores that are busy. In the fourth, the guest probably often arrives before its page.

- `epoll` in place of `poll`: 198.5 against 197.7 µs.
- The program, its libraries and its heap in huge pages: about 3 µs less, between two runs on four cores. It needs writable code.
- At most one prefetch with the fault, in place of three: 174 against 175.
- Polling for the pool's answer: 415 against 435 µs for those faults, which is 1% of stall, and their p99 rose from 1.3 to 1.5 ms.
- Other codecs, on the pages of `servers`, on a busy machine. zstd leaves 1,533 bytes and unpacks in 7.5 µs. Without Huffman coding it leaves 1,994 and takes 6.4.
  LZ4 takes 1.3, but leaves 2,208, or 2,050 at level 9. A third more room would cost far more in pool faults than the 11 µs that it saves in a real fault.

Mapped reads were not built. They could save 5 µs at most, and would turn a read error into a signal.

## Tracking and huge pages

One host each, measured from second 80 to 170, side by side on six or seven cores each. They are single runs, and the VM's processors waited 170 s for their host, so trust only the counts.

| | Stall, % | The pager's faults | Minor faults | Written, MiB |
|---|---|---|---|---|
| `vms` | 0.85 | 97,000 | 1,250,000 | 292 |
| Without huge pages | 0.84 | 99,700 | 1,200,000 | 292 |
| With [451](451-leaving-hot-pages-mapped.md) | 0.82 | 84,200 | 1,470,000 | 284 |
| `servers` | 1.55 | 169,000 | 980,000 | 935 |
| With 451 | 1.48 | 163,700 | 670,000 | 898 |

So huge pages cost `vms` nothing that shows. Leaving hot pages mapped, with its faster scans, gains about 4%, which is less than runs differ.
It stays out until its many short unmappings have been timed with several real virtual processors. The model promises more from longer runs.

## What is left

A fault of `servers` still averages 160 µs, and its five minor faults 21 more. About 30 are the pool, 20 are wake-ups that wait behind another thread, and 10 are waking a sleeping core for the fault thread.
The rest is a dozen steps of 2 to 14 µs on cold caches.
