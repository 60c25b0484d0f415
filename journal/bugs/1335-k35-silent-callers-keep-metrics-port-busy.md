# K35: Silent callers keep a metrics port busy

Found by a reviewer (a model), from reading. The test below is the first to show it.

## How it showed

With 128 connections that sent nothing, a host's metrics port did not answer a scrape within 10 s.

## Cause

The port serves sixteen callers at once, gives each 5 s, and accepts no other meanwhile.

## Fix

A seventeenth caller that has yet to ask ends the oldest, as on the other ports. Only answers under way count towards the limit that delays new callers.

## Test

`ReachablePorts.test_metrics_are_served_beside_silent_callers` in `tests/daemons/reachable_ports_test.py` failed before the fix.

## Cost

A scraper is dropped if sixteen silent callers connect between its own connection and its request.
