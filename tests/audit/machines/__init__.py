"""The audit's clients on separate machines, whose power and network somebody else cuts."""
