"""Scenarios in which a host divides its memory among its guests, as it does by default. budget.py measures it."""

import math
import random
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from tests.audit.budget import Meter
from tests.audit.paging import admit_with_least_quota, await_filled
from tests.audit.rig import Rig
from tests.audit.stages import during
from tests.audit.stamps import PAGE


def start_sharing(rig, sharing="all", **cluster):
    """Two guests of host/0 are busy in turns, and one never is. On host/1 the lender has the least quota that it can run on.

    Returns each host's meter.
    """
    rig.start(sharing=sharing, **cluster)
    meters = [Meter(node.argv[-1], node.tenants.values, rig.log) for node in rig.find("host/*")]
    for number, meter in enumerate(meters if sharing == "machine" else []):  # Each cap is a little above the entitlements.
        meter.cap, meter.borrows = (2800, 2000)[number], True
        rig.order("host", "set", str(number), f"--memory-cap={meter.cap * PAGE}")
    rig.add_guest("day", 0, 8, 768, borrows=1, thrashing=1, busy_s=8)
    rig.add_guest("night", 0, 8, 768, borrows=1, thrashing=1, busy_s=-8)
    rig.add_guest("asleep", 0, 4, 768, borrows=1, idle=1)
    rig.add_guest("greedy", 1, 8, 1024, borrows=1, thrashing=1)
    admit_with_least_quota(rig, "tight", 1, 4, 512)
    rig.run_guest("tight", 512, borrows=1, busy_s=5)
    await_filled(rig, "day", "night", "asleep", "greedy", "tight")
    await_loan(rig)
    return meters


def await_loan(rig, borrowers=("day", "night")):
    """Waits until a guest of host/0 holds more than its own limit and the whole DRAM tier, and so some of a neighbour's."""
    rig.wait_for("a guest to borrow", lambda: any(rig.noted(name, "frames")[-1]["most"] > 768 + 256 for name in borrowers))


def crash_beside_loans(rig: Rig, sharing: str) -> None:
    start_sharing(rig, sharing)
    for turn in range(30):
        during(random.choice([rig.down, rig.down, rig.paused])("host/*"), random.random() / 2, 4 * random.random() ** 2)
        if turn % 10 == 9:
            await_loan(rig)


def loans_through_crashes(rig):
    crash_beside_loans(rig, "all")


def loans_of_the_machine_through_crashes(rig: Rig) -> None:
    """The same under the default `sharing`."""
    crash_beside_loans(rig, "machine")


def restart_beside_stopped_borrowers(rig: Rig, meter: Meter) -> None:
    tenants = rig.find("host/0")[0].tenants
    for _ in range(4):
        await_loan(rig)
        borrower = max(tenants, key=lambda name: rig.noted(name, "frames")[-1]["most"])
        tenants[borrower].process.send_signal(signal.SIGSTOP)
        meter.stopped = tenants[borrower]
        during(rig.down("host/0"), 0.2, 12)
        meter.stopped = None
        before = {access["id"] for access in rig.noted(borrower, "access")}
        tenants[borrower].process.send_signal(signal.SIGCONT)
        # Or it might be stopped again at once, and the next daemon be blamed for that wait.
        rig.wait_for("the borrower to go on", lambda: before <= {done["id"] for done in rig.noted(borrower, "done")})


def borrower_attaches_last(rig):
    """A new daemon must not lend again what a guest that it has not yet heard from is holding. It may repay the lenders from a higher budget."""
    restart_beside_stopped_borrowers(rig, start_sharing(rig)[0])


def borrower_attaches_last_under_a_cap(rig):
    """The cap is the sum of the entitlements, so the budget may not rise."""
    meter = start_sharing(rig)[0]
    meter.cap = 3 * 768 + 256
    rig.order("host", "set", "0", f"--memory-cap={meter.cap * PAGE}")
    restart_beside_stopped_borrowers(rig, meter)


def guests_come_and_go(rig):
    """Lenders and borrowers die, also while the daemon is down, and each is followed by a new guest."""
    start_sharing(rig)
    host = rig.find("host/0")[0]
    for turn in range(12):
        tenant = host.tenants[("asleep", "day", "night")[turn % 3]]
        if turn % 2:
            with rig.down("host/0"):
                tenant.cut_short()
        else:
            tenant.cut_short()
        time.sleep(6 * random.random())
    await_loan(rig)
    rig.end_guests("asleep")
    time.sleep(15)


def changed_caps(rig):
    """A host's cap and a guest's maximum outlive the daemon that was told of them, however soon it dies."""
    meter = start_sharing(rig)[0]
    for cap, maximum in (1500, 1024), (600, 2048), (2000, 800), (math.inf, 2048), (900, 900):
        meter.cap, began = max(meter.cap, cap), time.time()
        rig.order("vm", "set", "day", f"--max={maximum * PAGE}")
        rig.log.note("limit", vm="day", pages=maximum, began=began)
        with rig.down("etcd/* pool/*" if cap == 600 else ""):
            rig.order("host", "set", "0", f"--memory-cap={0 if cap == math.inf else cap * PAGE}", "--no-wait")
        meter.cap = cap
        during(rig.down("host/0"), 0, 12)
        rig.find("host/0")[0].tenants["night"].cut_short()
        for _ in range(3):
            during(rig.down("host/0"), 0.1, 1)
        rig.heal()


def awaited_budgets(rig):
    """A command that lowers the budget succeeds only once the host is within it, also if the daemon dies or a guest is away meanwhile."""
    meter, tenants = start_sharing(rig)[0], rig.find("host/0")[0].tenants
    for turn, cap in enumerate((1500, 600, 900, 500, 1200, 700, 400, 800)):
        rig.order("host", "set", "0", "--memory-cap=0")
        rig.wait_for("the guests to grow", lambda: meter.holding() > cap + 200)
        absent = tenants[random.choice(["day", "night", "asleep"])].process
        if turn % 2:
            absent.send_signal(signal.SIGSTOP)
            during(rig.down("host/0"), 0, 0.5)
        with ThreadPoolExecutor(1) as threads:
            held = threads.submit(holding_after_cap, rig, meter, cap)
            during(rig.down("host/0"), 0, 2 * random.random()) if turn % 4 > 1 else time.sleep(2)
            absent.send_signal(signal.SIGCONT)
        rig.expect(held.result() <= cap, f"a cap of {cap} pages was in force, and the host held {held.result()}")


def holding_after_cap(rig, meter, cap):
    """The most that the host holds in the three seconds after the command has succeeded."""
    rig.wait_for("the cap to be in force", lambda: not rig.command("host", "set", "0", f"--memory-cap={cap * PAGE}").returncode)
    deadline, most = time.time() + 3, 0
    while time.time() < deadline:
        most = max(most, meter.holding())
        time.sleep(0.01)
    return most


def loans_without_the_pool(rig):
    """A lender's claim may wait while the borrower's pages have nowhere to go, but the budget holds and everybody goes on afterwards."""
    start_sharing(rig, host_nvm="4MiB")
    for outage in rig.down("pool/*"), rig.paused("pool/*"):
        await_loan(rig)
        with outage:
            time.sleep(9)
            during(rig.down("host/*"), 0.2, 9)
        rig.heal()
