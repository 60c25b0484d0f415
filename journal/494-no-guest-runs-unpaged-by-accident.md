# 494. No guest runs unpaged by accident

## The problem

The launcher reads QEMU's options to learn the RAM's size, and missed `-machine memory.size`. That was one case of two kinds: any misreading, and a library that is never loaded. The dynamic linker only warns of the second, and under libvirt no process of ours is left to notice.

## Options

| Option | Verdict |
|---|---|
| Read more of QEMU's syntax | Done, with `-readconfig` files. It mends no kind |
| Run `qemu --version` first, and see the library report | Not built. A wrapper script would report for a QEMU that lacks the library |
| A process that watches each domain start | Not built. It can only kill a guest that has begun to boot |
| **`-readconfig` of a file that only the library can open** | Chosen. Without the library QEMU ends at once, and quotes the file's name, which is the explanation |

Opening that file also tells the library that this process is QEMU. QEMU maps all RAM before any firmware, so from then on an unexpected block, while RAM is still awaited, proves a misreading and ends the start.
Since that holds however long QEMU takes, `run` no longer needs its limit of 30 s for such a QEMU.
