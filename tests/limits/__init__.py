"""Open bugs that show only as a time, or under a heavy load. `make test` leaves them out: run them by name, on idle cores."""
