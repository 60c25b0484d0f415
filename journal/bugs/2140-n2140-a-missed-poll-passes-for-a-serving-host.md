# N2140: Two tests take a missed poll for a host that serves

Found by the test suite, on a very busy machine.

## How it showed

`LateRestore` and `DeniedPool` each failed once, since they went on while the host was still outlasting a lease. Four more runs of each passed.

## Cause

Both waited until `status` no longer showed HOST_RECOVERING. It does not either when the host answers too late, and shows HOST_DOWN instead. That was inferred from the code and the times; the poll's output was not kept.

## Fix

Both now wait until neither code is shown. The product is unchanged.

## Test

Those two.

## Cost

None.
