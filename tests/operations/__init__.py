"""What an operator uses: commands, metrics, packages and upgrades."""
