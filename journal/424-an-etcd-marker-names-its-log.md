# An etcd member's marker names its log

## The problem

A member votes at once if its rollback marker is *final*, that is written after etcd had stopped, and its log ends where the marker says. Two ways past that had been read.

| Hole | What passed | Now | Test in `Wal` |
|---|---|---|---|
| [N944](bugs/944-n944-a-former-disk-passes-the-marker.md) | A log of a former history, with the same owner and length | The marker has a checksum of the last record, which holds etcd's running checksum of all before it | `AFinalMarkerConfirmsNoOtherLogOfTheSameOwnerAndLength` |
| [L23](bugs/543-l23-a-marker-that-lags.md) | An old disk that ends at a marker which lagged, because the newest file could not be opened | A marker is final only if a new reader finds the same end, without a failed read | `NoMarkerIsFinalIfTheNewestFileCannotBeOpenedOrRead` |

The plan was that the checksum would close both. It cannot close the second, where the old disk has exactly the bytes that the marker describes.
Both tests fail without their change. They use logs written by the test; neither hole was made to happen with etcd itself.

## Markers of 0.1.0

The marker's layout is fixed, so the checksum takes the place of the disk's nonce, which is zero in a member's marker of 0.1.0.

| Option | Cost |
|---|---|
| Treat such a marker as not final | Every member catches up at its upgrade, as after a reboot. A sole member would begin a new era |
| **Let it confirm a log of its length, as before** | Both holes remain for the one start that upgrades a member. That needs a swap of its disk just then, for one that ends at the same byte |
