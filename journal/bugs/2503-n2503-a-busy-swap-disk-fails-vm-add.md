# N2503: A busy swap disk fails `vm add`

Found by an independent tester (a model).

## How it showed

With a pool of two, or one of three nodes down, 13 to 26% of `vm add` and `vm set --quota` failed beside a busy swap disk: "etcd did not take a change". etcd was healthy.

## Cause

With two witnesses, etcd records each overwrite, so the ledger swaps `disks/host/N` back to back. Admission keeps its reservation in the same key, and gave up after three attempts. The failure rate means that it lost a little over half of those races.

## Options

| Option | Verdict |
|---|---|
| A key of its own for the reservation | Pool nodes of released versions read it from this one |
| The ledger writes the reservation too | It ends the race, but makes an admission wait for a roll call. Not built |
| A lost race uses up no attempt | Chosen. It holds for every key with two writers |

A race counts as lost only if the swap met a conflict and the key has changed, so an etcd that is down costs no more time than before. At most 100 are excused. At the measured rate, that many in a row do not happen.

## Test

`RegistryTest.AReservationIsRecordedBesideABusyLedger` records 500 reservations beside a writer that never rests. The tester's script passes.
