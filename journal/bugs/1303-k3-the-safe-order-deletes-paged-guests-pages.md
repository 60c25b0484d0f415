# K3: The safe order after a restore deletes pages that their guests could check

Known since [the orders after a restore](../489-a-restore-that-nobody-announces.md) were chosen.

## How it showed

A host loses its disk beside a restore of etcd. `trust-catalog` can then give a swap disk a stale page. `discard-pages` is safe, but deleted the pool pages of the host's paged guests too.

## Cause

The order applied to the whole catalog, although a paged guest takes no version but the one that it saved.

## Fix

After a restore, on a host with both kinds of VM, `discard-pages` deletes only the pages that were written to swap disks. Its stated cost says so. The catalog must be from a daemon with a ledger, since a guest of release 0.1.0 knows no versions until it has met one.

This is a fix in part. The order is still needed, and a removed VM can still come back after it.

A swap disk's pages stay in doubt. While the pool is away, etcd alone records that a pool copy was overwritten. If the restore takes that record and the disk is lost, each surviving machine holds the same bytes as if that write had never happened. Making such a write wait for two pool nodes would give a proof, but would leave writes unanswered whenever the pool fails.

## Test

`DoubtedPages.TheSafeOrderAfterARestoreKeepsThoseOfPagedGuests` fails without the fix. It also checks that a page which was written to a swap disk is given up. `LedgerLimits.TheSafeWayOutOfARestoreKeepsASwapDisksPoolPages` is expected to fail.

## Cost

Such a recovery reads the summaries of its segments, as any other does, and may ask for a second order if some are damaged.

## Why the rest cannot be fixed

The two histories above leave the same bytes on every surviving machine, and Spin finds the stale page if the order is taken out (`ORDER_AFTER_A_RESTORE`). So the host waits, and deletes nothing by itself. Telling the pool of each overwrite before its commit would narrow the doubt to the pages in flight. It could not end it: a host that has told the pool and lost the answer refuses the write, while one that got the answer and then lost the pool saves it, and the pool holds the same in both cases. Only leaving that write unanswered for as long as the pool is away gives a proof, and the third promise says that it falls back or is refused. Telling first would also add a round trip to every overwrite of a pool page, and a restore could still have taken a VM's only record, so the order would stay.

## Left to try

Nothing that keeps the third promise. What remains is a wait, during which every copy is kept. A page is deleted or stale only after `discard-pages` or `trust-catalog`. Each states that risk, and no surviving machine has the answer, so that is the fourth exception of [the fault model](../../docs/promises.md#the-fault-model).

## Why it is listed as a wait

The exception is narrow, so each of its conditions was checked again.

| Condition | Here |
|---|---|
| The product loses nothing by itself | The host serves nothing and deletes nothing until the order, however long that takes |
| The order states the risk | Without `--force`, `discard-pages` prints which pages it deletes, and `trust-catalog` that a swap disk may read a stale one |
| Nobody could have been asked | The start has heard every pool node and etcd. The only other record was on the lost drive |
| No surviving copy is withheld | The pool's copies survive, and `trust-catalog` serves them all. What no machine has is the proof that they are current |
| It is no routine step | It takes a lost drive and a restore of etcd at once |

The test that is expected to fail gives `discard-pages`, so the loss that it shows is the one that this order announces.

One design would avoid the order for pages: let etcd be only the third record of a drop, beside two pool nodes. An overwrite that is in flight when the pool fails would then get no answer until the pool returns. That trades an order after two faults for a wait after one, and was not built here.
