# Changed fault tests, judged a second time

[070](070-independent-check.md) judged the authors' changes. This judges later ones, and that check's own, by someone who wrote none of them.

| Change | Was the old test wrong? | Is the new one as strict? |
|---|---|---|
| f632f9b, a refused overwrite | Yes: it assumed that page 0 is in the pool | Yes; it fails if no page is |
| b845731, the planted double grant | Yes: its line was gone | Yes. It is caught by seed 33 |
| e1cc309, a shrinking guest | It is new | It fails without its remedy; we tried |
| 440a44c, a675f4e, 3c6fd5e | Moves, and one forwarded call | No check changed |
| 73674e5, late NBD writes | Yes: a session now takes 512 requests, not 256 | Yes, it still sends 15 more |
| 114595d, 64 readers for a sweep, not 8 | Not shown: see below | Every page is still judged. Each read may be eight times slower |
| Audit: a VM missing from a status | Yes | Not after 91f2a10, which lists a silent host's VMs as empty, so that no pool page had to survive. Mended |
| Audit: three old etcd disks | No. It found a limit, which was then stated | As to answers, yes. It no longer asks for healing without an operator |
| Audit: 95 s between two corrupt pool nodes, not 40 | Yes, given a scrub that rests for a minute | As to answers, yes. Mending may take longer |
| Audit: a living daemon called down; a VM too small; the TLS probe | Yes | Yes, and the last two are stricter |

## The simulator's excuses for a refusal

**Two harmed pool disks.** The limit is real, but the excuse held for any host once the pool was 7/8 granted, spare credit included. It now also needs that host's own grant to be short (5568d1a).

**The 85% rule.** The discounts for tiny extents and journals are fair. But with two hosts it counted none of the pool, so a host could refuse beside an empty pool once about half
its own NVM was full. It now counts what the other host can neither have stored nor reserved (5568d1a). The size of local NVM is still the host's own figure.

Neither hid a fault in the seeds of [036](036-what-the-simulator-found.md)'s last run.

## The readers

No reason was recorded for 64. With 8, seeds 1 to 2,000 pass on 823d9c7, so the change hides nothing there. We left it, since more readers also means more overlap.
