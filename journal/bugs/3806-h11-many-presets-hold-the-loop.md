# H11: 16,384 presets starve the watchdog, and lengthen a reload's pause

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

One connection sends 16 KB of `GET /v1/presets` in one write. The control loop stood still for 44 s, and for 124 s on a crowded machine, where systemd allows 30 s. `HttpsServer::serve()` never yields between requests that have arrived, and goes on answering after the connection is dropped.

A reload pauses guests for 1.4 to 4.4 s, where 0.3 is promised. `GuestPresets` and `RecentGuests` read every file after the old daemon has been ended.

## A fix to try

Yield after each request, and stop at a closed connection. Read the files while the old daemon still serves, or on demand.

## Test

Both are times, so they are in `tests/limits/presets.py`. They pass with one preset.
