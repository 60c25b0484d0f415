"""A daemon as a process: its limits, its threads, its network and its end."""
