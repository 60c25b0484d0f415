"""Admitting, changing and removing VMs."""
