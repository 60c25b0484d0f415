"""Tests on Debian's stock kernels, which `make test-kernels` boots under emulation. They show whether answers are right, not how fast they come."""
