"""The campaign: real daemons fail at random under load, and what their clients saw is checked against promises.md.

    run.py                         the command
    campaign.py                    one run: the plan, the schedule of faults, and the last look at every page
    cluster.py node.py network.py  the processes and the links between them
    clients.py qemu.py load.py     clients that record what they send and get, and the work that they do
    oversight.py                   watches `tierswap status`, and does what the runbook asks of an operator
    faults/                        everything that is done to the cluster
    history.py                     the record of a run
    verdict.py                     judges a record, with the help of conditions.py and register.py
    scenes.py                      short, fixed stories for the promises that random faults do not reach

It shares no code with the product, and with tests/audit only the harness. It uses only what a client or an operator could.
"""
