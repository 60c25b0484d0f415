"""The audit: scenarios of faults under recorded load, whose histories are checked against the promises."""
