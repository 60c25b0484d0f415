# H2: Starts are refused just after many guests have ended

An independent tester (a model) found it. **It is open:** no fix has been tried.

## How it shows, and why

200 guests end, and 200 start. Of those, 92 to 177 were refused after 30 s, beside a healthy `status`.

`HostControl::change()` has no queue, so each removal takes the turn before any waiting admission wakes. On a full host, each of twelve admissions also repeats all removals. `admit()` gives up after 30 s, whatever it waited for.

## A fix to try

Serve changes in order of arrival, remove each ended VM once, and count only waits for etcd against the 30 s.

## Test

`tests/limits/starts.py` ends 100 guests on a drive that takes 100 ms a write. It passes if they keep running. No test has the repeated removals of a full host.
