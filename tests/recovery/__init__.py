"""Disks that are damaged, old, empty or wrong, and nodes that come back or leave."""
