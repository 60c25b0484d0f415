# What minor faults cost

Not yet timed.
