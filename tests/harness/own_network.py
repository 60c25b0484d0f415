"""Moves a test, and all that it starts, into a network namespace of its own."""

import contextlib
import ctypes
import os
import unittest
from collections.abc import Iterator

from tests.harness.processes import run

CLONE_NEWNET = 1 << 30


@contextlib.contextmanager
def own_network() -> Iterator[None]:
    libc = ctypes.CDLL(None)
    with open("/proc/thread-self/ns/net") as former:
        if os.geteuid() != 0 or libc.unshare(CLONE_NEWNET) != 0:
            raise unittest.SkipTest("it needs a root that may make namespaces")
        try:
            run("ip", "link", "set", "lo", "up")
            yield
        finally:
            libc.setns(former.fileno(), CLONE_NEWNET)
