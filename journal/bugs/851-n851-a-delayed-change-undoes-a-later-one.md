# N851: A delayed `vm set` undoes a later one

Found by reading the code, and by an independent tester of the clients and connectors.

## How it showed

A `vm set` got no answer, because the network held its request up. It was repeated and succeeded, and another `vm set` then gave the VM a new quota. The first request arrived after that, and put its own quota back.
The promises say that a repeat which succeeds ends the doubt. A delayed `host drain --cancel` ended a later drain in the same way, and a delayed `POST` added a VM again that had been removed.

## Cause

A `PATCH` named the VM that it meant, but nothing told the host when it was sent.

## Fix

`GET /v1/host` gives a *ticket*, which is the host's own clock, and a `PATCH` or `POST` passes it back. The host refuses one whose ticket is older than the arrival of the last change to the same name, or to the host, and any from an earlier daemon.
It checks when the change's turn has come. The commands fetch a ticket for each change of settings, and try again if they are overtaken while they still wait.

A request without a ticket gets that of its arrival, but none later than 15 s after the last answer on its connection. Its caller waits 30 s before it tries again, so the repeat counts as later.

## Test

The first two tests of `api_test.DelayedChanges` fail without the fix. The third shows that commands which run at once all succeed. `api_test.DelayedChangesWithoutTickets` fails without the last rule, and the tester's script passes.

## Cost

One more call for each command, and one more field, parameter and error in the API. A change on a connection that has been idle for over 15 s must be repeated if another connection has changed the same VM meanwhile.
A caller without a ticket that gives up within 15 s is exposed as before, and so is a `vm add` that is interrupted so soon.

## What failed

On paper: dropping a request whose caller has hung up. The end of the connection can be held up for longer than the request.

## Attack

Run: commands beside a caller that changed the same VM and host without pause, which all succeeded within half a second, and 500 calls without tickets from six callers at once. Four of those were refused as overtaken, although none was delayed.
Found: each host keeps its own order, so a late `POST` still adds a name that was meanwhile added and removed on another host. The commands send an empty ticket to a daemon of the former build, which refuses `vm set` and `host drain` for it.

[N816](816-n816-an-empty-ticket.md) mends the empty ticket. The late `POST` is [N994](994-n994-a-late-post-on-another-host.md), which is open.
