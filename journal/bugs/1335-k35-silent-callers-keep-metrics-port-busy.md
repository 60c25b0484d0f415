# K35: Silent callers keep a metrics port busy

Found by a reviewer (a model), from reading. The test below is the first to show it.

## How it showed

With 128 connections that sent nothing, a host's metrics port did not answer a scrape within 10 s.

## Cause

The port serves sixteen callers at once, gives each 5 s, and accepts no other meanwhile.

## Open

The fix left to try: at the limit, end the oldest connection that has yet to send its request, as the other ports do.

## Test

`ReachablePorts.test_metrics_are_served_beside_silent_callers` in `tests/daemons/reachable_ports_test.py` is expected to fail. It passes with its trigger left out.
