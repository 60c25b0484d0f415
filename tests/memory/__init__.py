"""VMs as paged memory, with guests whose every access the test chooses."""
