# 2691. Trims of a miss that lost

## The problem

`servers` stalls 1.4 to 1.6%, against an aim of 0.9%. A miss is a dozen steps of 2 to 14 µs on cold caches ([474](474-a-fault-step-by-step.md)), and takes over twice as long if its guest has changed its core. We tried each remaining trim alone. **None was kept.**

## Method

Designs took turns of 131 ms within a run; [the patch](2691-designs-in-turns.patch) applies to the commit "Report how late guests wake from their sleeps". Each cell has the mean miss with waits cut to 1 ms, the same cut to 10 ms, and how late the guests' sleeps ended on average, all in µs.
All is from processes, in single runs, and **the next table is from noisy machines.** Its first three columns are from a 32-core virtual machine whose own host was busy, and the last from four cores of a shared one. So only cells of one column compare, and differences under about 4% are noise.

| | `servers` | One host, beside 32 spinning processes | One host, `--bare-disk` | Four guests, two runs |
|---|---|---|---|---|
| As it is | 278; 582; 419 | 238; 419; 569 | 309; 540; 220 | 267; 449; 324 and 273; 470; 347 |
| Decrypting with libsodium | 281; 555; 432 | | 325; 697; 272 | |
| With Nettle | 290; 613; 486 | | | |
| The prefetcher runs during the read | 276; 556; 405 | | 320; 638; 254 | |
| Both that and libsodium | 319; 725; 577 | | | |
| Decrypting and unpacking an old record during the read, to warm the caches | | | 310; 564; 221 | |
| All three | | | 302; 588; 228 | |
| An ordinary thread with a slice of 100 µs, which neither follows nor binds | 290; 528; 459 | 246; 493; 540 | 341; 605; 233 | |
| The same at nice -20 | | 253; 507; 523 | | |
| Bringing the guest back to a busy core too, so that `/proc` is read at one fault in 16 | 249; 432; 382 | 211; 400; 524 | | 239; 388; 317 and 265; 465; 358 |
| That, with libsodium | | | | 241; 403; 296 and 264; 477; 305 |
| That, with the late prefetcher | | | | 249; 448; 342 and 271; 478; 315 |

One later run, on that virtual machine with a calmer host, is the best evidence. It had one host of `servers`, and 21,000 misses for each design. Its stall was 1.49%.

| As it is | libsodium | The prefetcher during the read | Bringing back to any core |
|---|---|---|---|
| 146.7; 152; 105 | 144.8; 149; 106 | 147.8; 151; 105 | 149.9; 154; 105 |

## A gain that hid its cost

Bringing the guest back won in every noisy run, by 3 to 11%, and wake-ups were no later. It would also have removed a rule. But these guests sleep most of the time, and so cannot show what it takes from one that computes: the scheduler moves such a thread for a reason, and each of the next fifteen faults moves it back.
So the guests spun in place of sleeping, and counted their time without a core.

| Four guests on four shared cores, two runs; µs for each miss | The miss, cut to 10 ms | Without a core | Both |
|---|---|---|---|
| As it is | 459; 499 | 974; 953 | 1,433; 1,452 |
| Bringing back to any core | 431; 461 | 1,009; 995 | 1,440; 1,456 |
| An ordinary thread | 452; 465 | 981; 1,020 | 1,433; 1,485 |

| Thirty guests on 32 cores, one run | The miss, cut to 10 ms | Without a core | Both |
|---|---|---|---|
| **As it is** | 325 | 1,792 | 2,117 |
| Bringing back to any core | 387 | 2,025 | 2,412 |
| An ordinary thread | 654 | 2,078 | 2,732 |

On four cores the guests lose elsewhere what their stall gains, and on 32 they lose on both counts. Late wake-ups, which every report now shows, did not reveal that. **Judge a change to the handoff on guests that never sleep.** Those thirty stalled 4.8%, over all three designs, and even the present one took twice as long for a miss as it does for sleeping guests.

On cores with several runnable threads, half of all stall was the guest's wait for its core after its page was there, four fifths of that in waits of over 1 ms. No trim of the pager reaches that.

## Decryption

One record of 1,536 bytes, and of 4,096, on a busy Intel Xeon; medians in µs. *Cold* follows a sweep of 6 MiB.

| | Hot | Cold |
|---|---|---|
| OpenSSL 3.0, as it is | 0.9; 1.7 | 8.8; 9.4 |
| libgcrypt 1.10 | 0.6; 1.1 | 6.3; 6.4 |
| Nettle 3.8 | 1.0; 2.6 | 4.8; 5.8 |
| libsodium 1.0.18 | 1.1; 2.8 | 2.8; 4.3 |

So the best saves at most 6 µs, which is 3% of a quiet miss, and the calmer turns showed 2 to 3 µs. It needs AES-NI, and is slower for a storm's large records, so OpenSSL would have to stay beside it. That is not worth a second cipher library.

## LZ4 for pages that keep coming back

An unchanged page keeps its zstd record, which unpacks about 11 µs slower. In the model, 7% of the misses of `servers` and 3% of those of `vms` are of pages that had come back before and are still unchanged, and 22% and 5% in longer runs, which loop.
So writing them anew would save 0.3 to 2.4 µs a miss (paper), for a write each and 44% more room. It was not built.

## Serving a fault on the core that took it

A userfaultfd cannot choose its waiter by core. A BPF program on the fault could wake a thread that is bound to that core, through a perf buffer. That would save the fifth of misses that move about 100 µs each, and cost every miss an interrupt (paper). It was not built.
