# K27: A hardware memory error in a guest's notes ends the daemon

Found by the developer (a model) of the fix for such errors in a guest's RAM.

## How it showed

A preloaded library made each access to the daemon's mapping of a running guest's notes raise SIGBUS, as such an error does. The daemon ended. No real memory was poisoned.

## Cause

The daemon maps the notes, and checks them only when the guest attaches. It does not handle SIGBUS.

## Open

The fix left to try: catch SIGBUS within a guest's notes, and stop that guest alone.

## Test

`DamagedNotes.test_a_hardware_error_in_them_spares_the_daemon` in `tests/memory/damaged_notes_test.py` is expected to fail. It passes with its trigger left out.
