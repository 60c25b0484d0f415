"""VMs as swap disks, over NBD."""
