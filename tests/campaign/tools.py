"""The clock, threads, and the namespaces in which a run lives."""

import os
import sys
import threading
import time

STARTED = time.monotonic()


def now():
    return time.monotonic() - STARTED


def until(test, seconds, step=0.1):
    """Waits for `test` to return something true, and returns what it last returned."""
    end = now() + seconds
    while not (result := test()) and now() < end:
        time.sleep(step)
    return result


def spawn(function, *arguments):
    thread = threading.Thread(target=function, args=arguments, daemon=True)
    thread.start()
    return thread


def all_ended(threads):
    return not any(thread.is_alive() for thread in threads)


def is_isolated():
    return "CAMPAIGN_ISOLATED" in os.environ


def isolate():
    """Runs this program again with a network, a /dev/shm and process ids of its own, so that nothing outlives it. Needs root."""
    if not is_isolated():
        setup = 'ip link set lo up mtu 1500 && mount -t tmpfs -o size=4g shm /dev/shm && "$@"; exit $?'
        unshare = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child"]
        os.execvpe("unshare", [*unshare, "sh", "-c", setup, "-", *sys.orig_argv], {**os.environ, "CAMPAIGN_ISOLATED": "1"})
