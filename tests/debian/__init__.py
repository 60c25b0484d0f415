"""Tests on whole systems of Debian 12 and 13, which `make test-debian` runs."""
