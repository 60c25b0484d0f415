"""Bugs that are planted in the sources, to show that the simulator finds them."""
