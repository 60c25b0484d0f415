"""Keys, and callers who have none or a stolen one."""
