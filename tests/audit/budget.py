"""Measures the memory that a host's guests and its DRAM tier hold together, and judges it by the host's budget.

The budget is the DRAM tier's size and the resident limits of the guests that are alive, or a lower cap. The guests' memory is what the kernel
says of their memfds. The DRAM tier cannot be seen from outside, so its size is taken from the daemon's metrics.

Beside a guest that is stopped while its daemon restarts, the budget may rise by what that guest has borrowed, if the daemon publishes that.
"""

import math
import os
import re
import threading
import time
import tomllib
from collections import defaultdict
from collections.abc import Iterable, Iterator
from http.client import HTTPConnection, HTTPException
from pathlib import Path
from types import SimpleNamespace
from urllib.parse import parse_qsl, urlparse

from tests.audit.memory import MEMFD
from tests.audit.stamps import PAGE
from tests.audit.tenant import Tenant

REPAYMENT_S = 5  # A guest that ends takes its part of the budget along, and whoever has borrowed that needs time to shrink.


class Meter:
    """Notes the greatest holding of every tenth of a second, until the process ends."""

    def __init__(self, config, tenants, log):
        settings = tomllib.loads(Path(config).read_text())
        self.host, self.metrics, self.tenants, self.log = f"host/{settings['id']}", settings["metrics"], tenants, log
        self.dram = (int(settings["dram"].removesuffix("MiB")) << 20) // PAGE
        self.cap = math.inf  # In pages. Whoever caps the host says so here.
        self.borrows = False  # From the machine, so that only the cap bounds it. Likewise.
        self.stopped: Tenant | None = None  # Likewise.
        self.published = 0  # The budget in pages, when the daemon last answered.
        threading.Thread(target=self._watch, daemon=True).start()

    def _tier(self):
        """Nothing, if the daemon does not answer."""
        line = HTTPConnection(self.metrics, timeout=0.2)
        try:
            line.request("GET", "/metrics")
            metrics = line.getresponse().read()
            if published := re.search(rb"^tierswap_memory_budget_bytes\S* (\d+)", metrics, re.M):
                self.published = int(published[1]) // PAGE
            used = re.search(rb'^tierswap_tier_used_bytes{tier="dram"} (\d+)', metrics, re.M)
            return int(used[1]) // PAGE if used else 0
        except (OSError, HTTPException):
            return 0
        finally:
            line.close()

    def _guests(self, tenants: Iterable[Tenant] | None = None) -> Iterator[tuple[Path, int]]:
        """The path of each living guest's memfd, and its resident limit."""
        for tenant in list(tenants or self.tenants()):
            for path in Path(f"/proc/{tenant.process.pid}/fd").glob("*"):
                if MEMFD in os.readlink(path):
                    yield path, int(dict(parse_qsl(urlparse(tenant.uri).query))["resident"])
                    break

    def _holding(self, memfds):
        """Frames change hands while they are counted. So each part is counted before and after the others, and its least is taken."""
        tier = self._tier()
        counts = [[os.stat(path).st_blocks // 8 for path in memfds] for _ in range(3)]
        return sum(map(min, zip(*counts))) + min(tier, self._tier())

    def holding(self):
        return self._holding(dict(self._guests()))

    def _budget(self, limits: Iterable[int]) -> float:
        entitled, stopped = math.inf if self.borrows else self.dram + sum(limits), self.stopped
        loan = sum(os.stat(path).st_blocks // 8 - limit for path, limit in self._guests([stopped])) if stopped else 0
        return min(self.cap, max(entitled, min(entitled + loan, self.published)))

    def _watch(self):
        while True:
            try:
                guests, holdings = dict(self._guests()), []
                for _ in range(5):
                    holdings.append(self._holding(guests))
                    time.sleep(0.02)
                if guests == dict(self._guests()):
                    self.log.note("holding", host=self.host, pages=max(holdings), budget=self._budget(guests.values()))
            except OSError:  # A guest has just ended.
                time.sleep(0.02)


def check_budgets(history, excuses):
    last_seen = defaultdict(dict)  # For each host, when it last had each budget.
    for at, host, pages, budget in sorted(history.holdings):
        last_seen[host][budget] = at
        if pages > budget:
            vm = next((name for name, vm in history.vms.items() if vm["host"] == host), None)
            since = max((seen for larger, seen in last_seen[host].items() if larger >= pages), default=None)
            if since is None or excuses.unexplained_wait(SimpleNamespace(vm=vm, op="repay", start=since, end=at)) > REPAYMENT_S:
                yield "over budget", f"{host} held {pages} pages at {at}, and its budget was {budget}"
