# The wrong secret

**Problem.** An outside check flipped one bit of a host's secret for 20 s. The host reported itself healthy, and its cleaner destroyed 218 of an idle VM's
2,048 pages: each failed to open, which looked like corruption. Keeping such records ([146](146-damaged-records-stay.md)) is not enough, because the host
would still seal new pages that the right secret cannot open. It must not start at all.

| Option, all on paper | |
|---|---|
| Try to open a stored record at the start | Needs no new state. But it cannot tell a wrong key from damage, and an empty disk has no record to try |
| A check value in the superblock | Known before the replay. But a superblock is written as an empty disk is formatted, before etcd is asked, so one wrong start would mark the disk with the wrong secret |
| A check value in each VM's record | It reaches the disk and etcd by existing paths. But a host with an old disk learns of its VMs only after it has begun to recover |
| **A check value in the journal, and under a key of its own in etcd** | Chosen |

The value is HMAC-SHA256 of a fixed label under the secret. Page keys use other labels, and the secret is random, so the value reveals nothing and every node may read it.

A disk that has the value decides alone, so a restart still needs no etcd. A disk without one waits for etcd, as an empty disk did already. The first start creates
etcd's record before any page is sealed, and the gate lets no host change or erase it. The disk's copy joins the first commit, the one that carries the incarnation.
A commit of its own would have advanced the mark of a disk that had not been checked yet.

The daemon exits with a message instead of waiting, because the secret is read only once and nothing else would change.

**Going on without the secret** needs no command of its own. All of the host's pages are lost then, which is what `host rm --force` says and does.

**What remains.** A running host puts the record back within 30 s if etcd has lost it. If etcd is restored from a backup older than the host, the disk is lost before then, *and*
the secret is wrong, the host starts. Its pool pages then read as errors, and are kept. The wrong secret is then the recorded one, so going back to the right one takes an operator who
erases the key under `secrets/` and empties the data folder again.

**Checked** by `tests/wrong_secret_test.py`, in which the disk stays the same byte for byte, and by two faults in the simulator. A planted bug that ignores etcd's value is caught.
