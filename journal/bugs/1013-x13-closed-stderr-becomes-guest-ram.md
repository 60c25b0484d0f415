# X13: With its standard streams closed, QEMU writes its messages into the guest's RAM

Found by an independent tester (a model).

## How it showed

`tierswap run` was started with `<&- >&- 2>&-`, for a QEMU that opens no file before its RAM. 200 trace lines overwrote the guest's first five pages.

## Cause

No program reserved descriptors 0 to 2. The pipe of `run` took 0 and 1, and the memfd of the RAM took 2. Hosts and pool nodes likewise wrote their logs into their lock files.

## Fix

`reserve_standard_streams()` opens `/dev/null` on each closed one, as the first step of `main`. QEMU inherits them.

## Test

`tests/daemons/closed_streams_test.py` looks at the descriptors that a hypervisor gets. It fails without the fix. The tester's script, with a real QEMU, now passes.

## Cost

Three system calls at each start.
