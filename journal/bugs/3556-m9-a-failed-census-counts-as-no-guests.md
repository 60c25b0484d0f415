# M9: A failed census counts as no guests

Found by an independent tester (a model), with a daemon that had run out of descriptors.

## How it showed

The API answered 200 with no guest, and the host lent an unpaged guest's RAM until the next unpaged start.

## Cause

A `/proc` that could not be listed counted as empty. The same mistake was in five more places: a QEMU's own files, the notes of released RAM, a cgroup of version 1, a guest's first reading of its cgroups, and admission without `/proc/meminfo`.

## Fix

`read_kernel_file` tells "absent" from "unreadable". A census fails rather than leave a guest out, and the API passes that on. While a reading fails or is incomplete, loans stay as they are and no new one is made. A guest is released only once its note is written.

The census also turned each byte beyond ASCII into `?` (R8). It now keeps UTF-8, but for what could steer a terminal.

## Test

`QemuCensusTest`, `BlindBudgetTest` and `EnclosureTest.NothingNewIsLentWhileItCannotBeRead`.

## Cost

A QEMU that hangs in the kernel for over 5 s stops new loans until it goes on.
