# Not lending what unpaged guests will take

## The problem

Two changes met. Paged guests now borrow the machine's free memory, and under [the switch](2780-one-switch-for-a-hosts-qemu.md) a guest that cannot be paged starts unasked. One with VFIO pins all of its RAM at once, several times faster than borrowers can swap out. Beyond the reserve, Linux would kill a guest. We saw this by reading, and did not run a machine out of memory.

| Option | Verdict, on paper |
|---|---|
| The operator sets a cap before each such start | No manager does that |
| Repay loans once, as the guest starts | Misses a guest that touches its RAM later, and one that migrates in |
| Take the guest's RAM off the host's capacity | Cuts entitlements for memory that may never be touched |
| Lend none of what it has yet to touch | **Chosen.** Only loans shrink. Entitlements give way only to memory that is really in use, as before |

The launcher announces the RAM, and waits until nothing is owed. The census then follows the guest each second, so the figure falls as the guest touches its RAM, and ends with it. A new daemon finds such guests by the same census.

A start waits 20 s at most, since Proxmox gives it 30. It does not wait for a daemon that is down: an unpaged guest must not depend on tierswap. In both cases the old risk remains.

## Cost

An idle unpaged guest keeps its untouched RAM from being lent. The census takes under 1% of a core while there is such a guest (7 ms each second among 833 processes, on a noisy machine), and nothing otherwise.
