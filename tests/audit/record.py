"""Loads swap disks and memory guests, and records what is sent and what comes back. It outlives restarts of the daemons.

    python3 -m tests.audit.record --seconds 120 --out history.jsonl --fill --sweep [--cluster DIR] URI...

A URI is a swap disk's, or a memory guest's as guest.py describes it. A guest always fills and sweeps, and one that is stopped
is followed by another. A disk's histories, taken together, must begin when it was added.
The output is appended to; SIGTERM ends the load early.
"""

import argparse
import json
import random
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from tests.audit.budget import Meter
from tests.audit.client import Client, Log
from tests.audit.stamps import PER_PAGE
from tests.audit.tenant import Tenant

BLOCKED_GUESTS = {"OUT_OF_QUOTA", "OUT_OF_ROOM", "WAITING_FOR_POOL"}
AILING_NODES = {"HOST_DOWN", "HOST_RECOVERING", "POOL_NODE_DOWN", "POOL_NODE_CATCHING_UP", "ETCD_DOWN"}


def choose_page(pages):
    """A few pages that all connections fight over, a warm stretch that moves on, and a cold rest."""
    kind = random.random()
    if kind < 0.1:
        return random.randrange(4)
    if kind < 0.65:
        return (int(time.time() / 3) * 7919 + int(random.expovariate(30 / pages))) % pages
    return random.randrange(pages)


def choose_request(pages, whole_pages):
    op = random.choices(["read", "write", "trim", "zero"], [55, 41, 3, 1])[0]
    first, shape = choose_page(pages) * PER_PAGE, random.random()
    if shape < 0.75:
        count = PER_PAGE
    elif shape < 0.88 or op == "trim" or whole_pages:
        count = PER_PAGE * random.randint(2, 8)
    else:
        first, count = first + random.randrange(PER_PAGE), random.randint(1, 12)
    return op, first, min(count, pages * PER_PAGE - first)


def choose_overwrite(pages):
    """Any page is as likely as any other, and none is freed, so that garbage lies evenly among live records."""
    return random.choice(["read", "write", "write"]), random.randrange(pages) * PER_PAGE, PER_PAGE


def load(client, stop, pause_s, options):
    while not stop.is_set() and (pages := client.connect(stop.is_set)):
        if options.overwrites:
            requests = [choose_overwrite(pages) for _ in range(random.randint(1, 16))]
        else:
            requests = [choose_request(pages, options.whole_pages) for _ in range(random.randint(1, 4))]
        whim = random.random()
        if whim < 0.003:
            client.perform([request for request in requests if request[0] == "write"], walk_away=True)
        elif whim < 0.01:
            client.disconnect()
        else:
            client.perform(requests)
        time.sleep(random.expovariate(1 / pause_s))


def sample_status(tierswap, cluster, log):
    """Returns the status, or None if the command gave none."""
    began = time.time()
    output = subprocess.run([tierswap, "status", "--cluster", cluster, "--json"], capture_output=True, text=True).stdout
    status = json.loads(output) if output else None
    # The checks ask whether the nodes are well. A guest that is blocked, refused or stalled does not bear on that.
    codes = {problem["code"] for problem in status["problems"]} if status else set()
    critical = {problem["code"] for problem in status["problems"] if problem["critical"]} if status else set()
    if critical == {"STALLED"} or (codes & BLOCKED_GUESTS and not codes & AILING_NODES):
        status["healthy"] = True
    log.note("status", began=began, status=status)
    return status


def watch(options, log, stop):
    while not stop.wait(0.3):
        sample_status(options.tierswap, options.cluster, log)


def record(options):
    log, stop = Log(options.out), threading.Event()
    signal.signal(signal.SIGTERM, lambda *_: stop.set())
    disks = [uri for uri in options.uris if uri.startswith("nbd")]
    tenants = [Tenant(options.out, uri) for uri in options.uris if uri not in disks]
    if options.host_config:
        Meter(options.host_config, lambda: tenants, log)
    with ThreadPoolExecutor(len(disks) * options.connections + 1) as threads:
        if options.fill:
            list(threads.map(lambda uri: Client(uri, log).each_page("write"), disks))
        jobs = [threads.submit(load, Client(uri, log), stop, options.pause_ms / 1000 * (1 + n), options)
                for uri in disks for n in range(options.connections)]
        jobs += [threads.submit(watch, options, log, stop)] if options.cluster else []
        stop.wait(options.seconds)
        stop.set()
        lives = [tenant.leave() for tenant in tenants]
        for job in jobs:
            job.result()
        if options.sweep:
            list(threads.map(lambda uri: Client(uri, log).each_page("read"), disks))
    for life in lives:
        life.join()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("uris", nargs="*", metavar="URI")
    parser.add_argument("--seconds", type=float, required=True)
    parser.add_argument("--out", required=True)
    parser.add_argument("--connections", type=int, default=4, help="to each VM")
    parser.add_argument("--pause-ms", type=float, default=2, help="the busiest connection's mean rest between bursts")
    parser.add_argument("--whole-pages", action="store_true", help="never send part of a page")
    parser.add_argument("--overwrites", action="store_true", help="only read and write single pages, drawn evenly")
    parser.add_argument("--host-config", help="also measure the memory of the guests, which must be all of this host's")
    parser.add_argument("--fill", action="store_true", help="first write every page")
    parser.add_argument("--sweep", action="store_true", help="at the end, read every page")
    parser.add_argument("--cluster", help="also sample this cluster's status")
    parser.add_argument("--tierswap", default="tierswap", help="the program that gives the status")
    record(parser.parse_args())
