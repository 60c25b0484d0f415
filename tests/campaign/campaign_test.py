"""Proof that the campaign's verdict passes a right history, and notices each thing that is planted in one. It starts no cluster.

`make campaign` runs the campaign itself.
"""

import unittest
from errno import EIO, ENOSPC

from tests.campaign.clients import contents, identify
from tests.campaign.history import GARBAGE, NEVER, PAGE, READ, TRIM, WRITE, ZERO, History, Request, Span, Vm
from tests.campaign.verdict import Verdict

POOL, ETCD = ["pool/0", "pool/1", "pool/2", "pool/3"], ["etcd/0", "etcd/1", "etcd/2"]


def write(number, sent, done, error=0, page=0, kind=WRITE):
    return Request(number, 0, kind, page * 8, 8, sent, done, error)


def read(seen, sent, done, error=0, page=0):
    return Request(round(1000 * sent) + page, 0, READ, page * 8, 8, sent, done, error, None if seen is None else [seen])


def event(t, kind, node=None, **details):
    return dict(t=t, kind=kind, node=node, **details)


def loss(t, node="host/0", pages=NEVER, **details):
    return event(t, "loss", node, pages=pages, why="a test", **details)


def status(t, granted=0, vms=("vm",), problems=()):
    listed = [dict(id=name, name=name, answers=True, used_bytes=0, quota_bytes=4 * PAGE) for name in vms]
    pool = dict(capacity_bytes=100, granted_bytes=granted, used_bytes=0)
    return event(t, "status", began=t - 0.1, status=dict(pool=pool, vms=listed, problems=problems))


def guest(**changes):
    return event(5, "guest", "host/0", **dict(vm=0, progress=[6, 7], said=[], killed=False, ended=8, code=0, steps=2) | changes)


def spans(kind, nodes, start=5, end=50, other=None):
    return [Span(kind, node, other, start, end) for node in nodes]


def a_vm(**changes):
    return Vm(**dict(serial=0, name="vm", host="host/0", role="busy", pages=4, quota=4, dense=100, id="vm", uri="", added=0) | changes)


def broken(*requests, events=(), faults=(), pool=POOL, end=100, **vm):
    """Each history begins with write 1, acknowledged and read back by second 4."""
    plan = dict(hosts=[dict(mib=8, overbook=1)] * 2, pool_mib=32, write_timeout_s=10)
    history = History(plan, {0: a_vm(**vm)}, [write(1, 1, 2), read(1, 3, 4), *requests],
                      spans("member", pool, 0, NEVER) + list(faults), list(events), end)
    return " ".join(sorted(Verdict(history).complaints))


class DoctoredHistories(unittest.TestCase):
    broken = staticmethod(broken)

    def test_a_right_history_passes(self):
        self.assertEqual(self.broken(write(2, 5, 8), read(1, 6, 7), read(2, 9, 10), events=[status(5), guest()]), "")

    def test_old_contents_have_no_excuse(self):
        self.assertEqual(self.broken(write(2, 5, 6), read(1, 9, 10)), "P6")
        self.assertEqual(self.broken(write(2, 5, 6), read(1, 9, 10), events=[loss(7)]), "P6")
        self.assertEqual(self.broken(write(2, 5, 6, kind=TRIM), read(1, 7, 8)), "P8")
        self.assertEqual(self.broken(read(ZERO, 7, 8), events=[loss(5)]), "P9")

    def test_an_unanswered_write_does_not_flip(self):
        for seen in 1, 2:
            self.assertEqual(self.broken(write(2, 5, 6, None), read(seen, 7, 8)), "")
        self.assertEqual(self.broken(write(2, 5, 6, None), read(1, 7, 8), read(2, 9, 10)), "P6")

    def test_a_refused_write_changes_nothing(self):
        self.assertEqual(self.broken(write(2, 5, 15, ENOSPC), read(2, 16, 17), faults=spans("down", POOL)), "P10")

    def test_torn_corrupt_and_foreign_bytes(self):
        page = contents(a_vm(), 0, 1)
        self.assertEqual(self.broken(read(identify(a_vm(), 0, page), 5, 6)), "")
        torn = page[:2048] + contents(a_vm(), 0, 2)[2048:]
        for wrong in page[:-1] + bytes([page[-1] ^ 1]), torn, contents(a_vm(), 1, 1), contents(a_vm(serial=1), 0, 1):
            self.assertEqual(self.broken(write(2, 5, 6, None), read(identify(a_vm(), 0, wrong), 7, 8)), "P7")
        self.assertEqual(self.broken(read(GARBAGE, 5, 6)), "P7")

    def test_an_error_needs_a_loss_since_the_last_write(self):
        error = read(None, 30, 31, EIO)
        self.assertEqual(self.broken(error, events=[loss(5)]), "")
        self.assertEqual(self.broken(error), "P1")
        self.assertEqual(self.broken(error, events=[loss(5, "host/1")]), "P1")
        self.assertEqual(self.broken(write(2, 7, 8), error, events=[loss(5)]), "P1")

    def test_failing_reads_excuse_nothing_afterwards(self):
        self.assertEqual(self.broken(read(None, 30, 32, EIO), faults=spans("failing", ["host/0"], 29, 33)), "")
        self.assertEqual(self.broken(read(None, 30, 32, EIO), faults=spans("failing", ["host/0"], 20, 25)), "P1")

    def test_a_read_that_fails_is_tried_for_two_seconds(self):
        self.assertEqual(self.broken(read(None, 30, 31.9, EIO), faults=spans("failing", ["host/0"], 29, 33)), "P90")
        self.assertEqual(self.broken(read(None, 30, 33, EIO), faults=spans("failing", ["host/0"], 29, 31)), "P90")

    def test_a_page_that_has_outlived_its_hosts_disk_is_not_lost_later(self):
        self.assertEqual(self.broken(read(1, 7, 8), read(None, 30, 31, EIO), events=[loss(5)]), "P1")
        self.assertEqual(self.broken(read(1, 7, 8), read(None, 30, 31, EIO), events=[loss(5, pages=14)]), "")

    def test_a_write_is_not_acknowledged_unless_another_machine_can_record_it(self):
        for silent, broken in (ETCD + POOL[:2], "P89"), (ETCD + POOL[:1], ""), (ETCD[:2] + POOL, ""):
            self.assertEqual(self.broken(write(2, 6, 7), faults=spans("surely cut", silent, other="host/0")), broken)
        self.assertEqual(self.broken(write(2, 49, 51), faults=spans("surely cut", ETCD + POOL, other="host/0")), "")

    def test_a_long_reply_is_cut_off_only_for_a_lost_page(self):
        hangup = event(9, "hangup", "host/0", vm=0, dialled=1, longest=1600)
        self.assertEqual(self.broken(events=[hangup]), "P25")
        self.assertEqual(self.broken(events=[hangup, loss(5)]), "")

    def test_a_bad_block_costs_only_its_records(self):
        errors = [read(None, 30, 31, EIO, page) for page in range(3)]
        self.assertEqual(self.broken(*errors, events=[loss(5, pages=3)]), "")
        self.assertEqual(self.broken(*errors, events=[loss(5, pages=2)]), "P37")

    def test_pool_pages_outlive_the_disk_of_their_host(self):
        errors = [read(None, 30, 31, EIO, page) for page in range(2)]
        self.assertEqual(self.broken(*errors, events=[loss(20, in_pool={0: (10, 2)})]), "")
        self.assertEqual(self.broken(*errors, events=[loss(20, in_pool={0: (10, 3)})]), "P28")
        in_outage = loss(20, in_pool={0: (10, 3)})
        self.assertEqual(self.broken(write(2, 11, 20, None, 3), *errors, events=[in_outage], faults=spans("down", POOL)), "P28")
        self.assertEqual(self.broken(write(2, 11, 20, None, 1), *errors, events=[in_outage], faults=spans("down", POOL)), "")

    def test_a_refusal_needs_a_reason_and_the_whole_timeout(self):
        refused = write(2, 5, 15, ENOSPC)
        self.assertEqual(self.broken(refused), "P16")
        self.assertEqual(self.broken(refused, faults=spans("down", POOL[:3])), "")
        self.assertEqual(self.broken(write(2, 5, 6, ENOSPC), faults=spans("down", POOL[:3])), "P15")
        self.assertEqual(self.broken(refused, faults=spans("down", POOL[:2] + ETCD)), "")
        for no_reason in spans("down", POOL[:2]), spans("down", ETCD), spans("slow", ["host/0"]), spans("hung", POOL[:1]):
            self.assertEqual(self.broken(refused, faults=no_reason), "P16")
        self.assertEqual(self.broken(refused, faults=spans("failing", ["host/0"])), "P16")

    def test_a_refusal_for_lack_of_a_third_witness_needs_etcd_and_two_of_four_to_be_away(self):
        refused, one_down = write(2, 5, 15, ENOSPC), spans("down", POOL[:1])
        rebooted = [event(6, "boot", "pool/1")]
        for no_etcd in spans("down", ETCD), spans("cut", ETCD, other="host/0"):
            self.assertEqual(self.broken(refused, faults=one_down + no_etcd), "P16")
            self.assertEqual(self.broken(refused, faults=one_down + no_etcd, events=rebooted), "")
            self.assertEqual(self.broken(refused, faults=one_down + no_etcd, events=[event(2, "boot", "pool/1")]), "P16")
        for has_etcd in spans("down", ETCD[:1]), [s for node in POOL for s in spans("cut", ETCD, other=node)]:
            self.assertEqual(self.broken(refused, faults=one_down + has_etcd, events=rebooted), "P16")
        in_pool = [span for other in POOL for span in spans("cut", POOL, start=12, other=other)]
        self.assertEqual(self.broken(refused, faults=in_pool + spans("down", ETCD)), "P16")
        self.assertEqual(self.broken(read(1, 5, 50), faults=one_down + spans("down", ETCD)), "P24")

    def test_cuts_within_the_pool_are_no_reason_to_refuse(self):
        cuts = [span for other in POOL for span in spans("cut", POOL, other=other)]
        self.assertEqual(self.broken(write(2, 5, 15, ENOSPC), faults=cuts), "P16")

    def test_quotas(self):
        tight = dict(role="tight", quotas=[[0, NEVER, 1]])
        self.assertEqual(self.broken(write(2, 5, 6, ENOSPC, page=1), **tight), "")
        self.assertEqual(self.broken(write(2, 5, 6, page=1), **tight), "P20")
        self.assertEqual(self.broken(write(2, 5, 6, ENOSPC), **tight), "P16")

    def test_waits(self):
        self.assertEqual(self.broken(read(1, 5, 50), faults=spans("paused", ["host/0"])), "")
        for elsewhere in "host/1", "pool/0", "etcd/0":
            self.assertEqual(self.broken(read(1, 5, 50), faults=spans("down", [elsewhere])), "P24")

    def test_a_restored_etcd_is_no_record_until_most_witnesses_are_heard(self) -> None:
        refused, shown = write(2, 40, 51, ENOSPC), [status(t, problems=[dict(code="ETCD_RESTORED", node="host/0")]) for t in range(30, 51)]
        outage, boots = spans("down", ETCD, 20, 25), [event(21, "boot", member) for member in ETCD]
        one, two = spans("down", POOL[:1], 20, 60), spans("down", POOL[:2], 20, 60)
        self.assertEqual(self.broken(refused, events=[*boots, *shown], faults=outage + two), "")
        self.assertEqual(self.broken(refused, events=[*boots, event(21, "boot", "pool/3"), *shown], faults=outage + one), "")
        self.assertEqual(self.broken(refused, events=[*boots, *shown], faults=outage + one), "P16")
        self.assertEqual(self.broken(refused, events=[*boots, *shown], faults=outage + one, pool=POOL[:3]), "P16")
        self.assertEqual(self.broken(refused, events=[*boots, *shown], faults=outage), "P16")
        self.assertEqual(self.broken(refused, events=[*boots, *shown], faults=outage + spans("down", POOL[:2], 40, 60)), "P16")
        self.assertEqual(self.broken(refused, events=boots, faults=outage + two), "P16")
        self.assertEqual(self.broken(refused, events=shown, faults=two), "P16")

    def test_guests(self):
        stopped = guest(code=1, said=["page 7 is lost"])
        self.assertEqual(self.broken(events=[guest(said=["WRONG page 1"]), loss(6)]), "P53")
        self.assertEqual(self.broken(events=[guest(said=["REPINNED", "checked"])]), "P74")
        self.assertEqual(self.broken(events=[stopped, loss(6)]), "")
        for damaged in "host/0", None:
            self.assertEqual(self.broken(events=[stopped, loss(6, damaged, pages=14)]), "P55")
        self.assertEqual(self.broken(events=[stopped], faults=spans("failing", ["host/0"])), "P55")
        self.assertEqual(self.broken(events=[guest(ended=50)]), "P54")

    def test_a_guest_may_wait_for_a_damaged_page_only_if_status_says_so(self):
        def shown(t, page=7):
            return status(t, problems=[dict(code="PAGE_UNREADABLE", node="host/0", detail=f"vm waits for page {page}")])

        waits = [guest(ended=50), loss(6, pages=1)]
        self.assertEqual(self.broken(events=[*waits, *map(shown, range(9, 50))]), "")
        self.assertEqual(self.broken(events=waits), "P54")
        self.assertEqual(self.broken(events=[*waits, shown(15)]), "P54")
        self.assertEqual(self.broken(events=[*waits, shown(20), shown(35, page=8)]), "P37")
        self.assertEqual(self.broken(events=[guest(), shown(7)]), "P91")

    def test_it_may_wait_for_its_hosts_lost_disk_only_until_the_next_write(self) -> None:
        problem = dict(code="PAGE_UNREADABLE", node="host/0", detail="vm waits for page 7")
        waits = [guest(ended=50), *(status(t, problems=[problem]) for t in range(9, 50))]
        self.assertEqual(self.broken(events=[*waits, loss(6)]), "")
        self.assertEqual(self.broken(write(2, 48, 49), events=[*waits, loss(6)]), "")
        self.assertEqual(self.broken(write(2, 9, 10), events=[*waits, loss(6)]), "P54 P91")
        for other in loss(6, None), loss(6) | dict(why="host discard-pages"):
            self.assertEqual(self.broken(events=[*waits, other]), "P54 P91")

    def test_what_commands_say(self):
        self.assertEqual(self.broken(events=[status(5, granted=101)]), "P19")
        self.assertEqual(self.broken(events=[status(5, vms=[])]), "P48")
        self.assertEqual(self.broken(events=[status(9)], removing=5, removed=6), "P49")
        self.assertEqual(self.broken(events=[status(5)], quotas=[[0, NEVER, 3]]), "P51")
        self.assertEqual(self.broken(events=[event(5, "listing", began=4, names=set())]), "P71")

    def test_exits(self):
        end = event(9, "exit", "pool/0", code=1, words="another process has served as pool/0")
        self.assertEqual(self.broken(events=[end]), "P25")
        other = event(5, "other start", "pool/0")
        self.assertEqual(self.broken(events=[other, end]), "")
        for wrong in [end, end], [end | dict(code=-6)], [end | dict(node="pool/1")]:
            self.assertEqual(self.broken(events=[other, *wrong]), "P25")

    def test_only_a_recent_torn_copy_may_look_damaged(self):
        for age, broken in (0, ""), (500, ""), (1000, "P25"), (None, "P25"):
            end = event(9, "exit", "host/0", code=1, words="the NVM is damaged", torn_copy_age=age)
            self.assertEqual(self.broken(events=[end]), broken)

    def test_only_a_start_may_end_on_a_disk_that_cannot_be_read(self):
        for starting, broken in (True, ""), (False, "P25"):
            end = event(9, "exit", "host/0", code=1, words="the NVM cannot be read", starting=starting)
            self.assertEqual(self.broken(events=[end], faults=spans("failing", ["host/0"])), broken)

    def test_only_the_node_that_was_removed_may_stop_as_retired(self):
        removal = event(6, "command", began=5, words="pool rm 1", code=0)
        for node, broken in ("pool/1", ""), ("host/1", "P25"):
            self.assertEqual(self.broken(events=[removal, event(9, "exit", node, code=1, words="it was retired")]), broken)
