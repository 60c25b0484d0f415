# 370 A budget that is in force only once the host is within it

## The problem

The budget is never to be exceeded, measured from outside the daemon. There were two ways to see it exceeded:

- When a lender exited, or an operator lowered a cap or an entitlement, the host published the lower budget at once. It then held more than that for about 0.2 s with small guests, and for as long as the pool was away if local NVM was full.
- After a restart, the published budget left out the guests that had not yet attached. We found this one by reading the code.

Both matter, because a scheduler gives away the DRAM that is outside the budget.

## The options

| Option | Why not, or why |
|---|---|
| Stop the borrowers until they have shrunk | Their pages stay in memory until they are saved, so this frees nothing sooner |
| Keep a lender's memory until its loans are repaid | A guest can be killed at any moment |
| Publish the larger of the budget and what is held | It is true by definition, and so promises nothing. It would also rise and fall with every fault |
| Publish no budget while a guest is away | Every scheduler would have to handle that, and one stopped guest would hide the figure for ever |
| **Keep the old budget in force until the host is within the new one** | Chosen. The figure rises only when a guest starts or an operator raises it |

The daemon writes the budget to its runtime folder before it grants any of a rise, so the next daemon starts from it. That is one small write for each change, and needs no sync, since no guest outlives the machine.

The commands wait in the client, by polling. A wait in the daemon would be bounded by a request's timeout of 30 s, and lowering a cap by tens of GiB takes longer. The client gives up only when the host has not shrunk for 15 s.

## The checks

The simulator now also compares what guests really hold with the last budget in force, at every page that is installed, and also while no daemon runs.
Its one failure was its own mistake: a daemon that had been replaced on a copy of its disk wrote the budget of its successor.

`tests/sharing_test.py` counts the guests' pages from outside, as soon as a command returns, while a lender exits, and through a restart. It also shows that a cap is not in force while a guest that may exceed it is away.
