# K27: A hardware memory error in a guest's notes ends the daemon

Found by the developer (a model) of the fix for such errors in a guest's RAM.

## How it showed

A preloaded library made each access to the daemon's mapping of a running guest's notes raise SIGBUS, as such an error does. The daemon ended. No real memory was poisoned.

## Cause

The daemon maps the notes, and checks them only when the guest attaches. It does not handle SIGBUS.

## Fix

The daemon catches SIGBUS within a guest's notes, and lets the access go on with a page of zeros (`host/pager/guarded_mapping.h`). Zeros would say that a saved page was never written. So each install, protection, discard and release first asks whether the notes are damaged, and stops that guest if they are.

A `.versions` file that was cut short under the daemon ended it in the same way, and now costs only its guest too.

## Test

`DamagedNotes.test_a_hardware_error_in_them_spares_the_daemon` and `test_a_file_of_versions_that_is_cut_short_spares_the_daemon` fail without the fix.

## Cost

Two loads for each install.
