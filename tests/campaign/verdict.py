"""Judges a history. It knows only what clients sent and got, and what was done to the nodes.

Each complaint names a row of promises.md. Each allowance is counted under its reason, so that a run which excuses much shows it.
"""

import itertools
import re
from collections import Counter, defaultdict
from errno import EIO, ENOSPC

from tests.campaign import register
from tests.campaign.conditions import NOTICE_S, STALL_S, Conditions
from tests.campaign.history import GARBAGE, LEASE_S, LEASE_WAIT_S, MIB, NEVER, PAGE, READ, SECTOR, TRIM, WRITE, ZERO, Vm
from tests.harness.judging import fewest_pages

READ_TRIES_S = 2  # For so long a read that fails is tried, before it is an error.
TORN_COPY_SYNCS = 3 * 256  # A torn copy may look damaged while it is at most 256 commits old. A commit takes up to three syncs.


class Verdict:
    def __init__(self, history):
        self.history, self.vms = history, history.vms
        self.conditions = Conditions(history)
        self.events = self.conditions.events
        self.complaints, self.allowed, self.checked = defaultdict(list), Counter(), Counter()
        self.by_vm, self.by_page = defaultdict(list), defaultdict(list)
        for request in history.requests:
            self.by_vm[request.vm].append(request)
            for page in request.pages():
                self.by_page[request.vm, page].append(request)
        self.beyond_quota = set()  # The writes that `check_quotas` lets `check_refusals` pass.
        self.damaged = defaultdict(lambda: defaultdict(set))  # By host, and by disk or guest: the failed ranges that only bad blocks excuse.
        self.check_contents()
        self.check_recording()
        self.check_errors()
        self.check_survivors()
        self.check_quotas()
        self.check_refusals()
        self.check_waits()
        self.check_starts()
        self.check_guests()
        self.check_damage()
        self.check_status()
        self.check_listings()
        self.check_figures()
        self.check_exits()
        self.check_steps()

    def complain(self, promise, text):
        self.complaints[promise].append(text)

    def losses(self, vm):
        """The events that may have taken the last copy of a page of this VM."""
        return [loss for loss in self.events["loss"] if loss["node"] in (vm.host, None) and vm.adding < loss["t"] < vm.removed]

    def check_contents(self):
        """Each page, or each sector of a page that was ever written in part, must behave as an atomic register."""
        for (serial, page), requests in self.by_page.items():
            self.checked["pages read"] += sum(bool(request.seen) for request in requests)
            in_parts = any(not request.covers(page) for request in requests)
            for sector in range(8) if in_parts else [None]:
                if problem := register.broken_promise(*self.writes_and_reads(requests, page, sector)):
                    place = f"page {page} sector {sector}" if in_parts else f"page {page}"
                    self.complain(problem[0], f"{self.vms[serial]}, {place}: {problem[1]}")
                    break

    @staticmethod
    def writes_and_reads(requests, page, sector):
        writes, reads = {}, []
        for request in requests:
            if request.seen:
                seen = request.seen[page - request.page]
                if isinstance(seen, tuple):
                    seen = GARBAGE if sector is None else seen[sector]
                reads.append((request, seen))
            elif request.kind != READ and (sector is None or 0 <= page * 8 + sector - request.sector < request.sectors):
                writes[request.number] = request
        return writes, reads

    def check_recording(self):
        """A write that only its host knows of would be undone, unseen, by an old disk. A read without a lease could miss a successor's write."""
        cut_from_etcd = {span.node for span in self.history.spans if span.kind == "surely cut" and span.other.startswith("etcd")}
        cut_from_etcd |= {span.other for span in self.history.spans if span.kind == "surely cut" and span.node.startswith("etcd")}
        for request in (request for request in self.history.requests if request.error == 0 and self.vms[request.vm].host in cut_from_etcd):
            vm = self.vms[request.vm]
            if request.kind == WRITE and self.conditions.cannot_record(vm.host, request.sent, request.done):
                self.complain("P89", f"{vm}: {request}, although neither etcd nor a majority of the pool could record it")
            if request.kind == READ and self.conditions.cannot_record(vm.host, request.sent - LEASE_S, request.done):
                self.complain("P134", f"{vm}: {request}, although its host had no lease")

    def met_failing_reads(self, request):
        return self.conditions.failed_for(self.vms[request.vm].host, request.sent, request.done) >= READ_TRIES_S

    def check_errors(self):
        """An error needs a loss since the page was last written, or a disk that failed for as long as a read is tried."""
        for request in (request for request in self.history.requests if request.error not in (None, 0, ENOSPC)):
            vm = self.vms[request.vm]
            must_read = [page for page in request.pages() if request.kind == READ or not request.covers(page)]
            if request.error == EIO and must_read and self.met_failing_reads(request):
                self.allowed["EIO after the host's disk has failed every try"] += 1
                continue
            causes = [loss for loss in self.losses(vm)
                      if loss["t"] < request.done and not all(self.renewed(vm, page, loss, request.sent) for page in must_read)]
            if request.error != EIO or not causes:
                failed_s = self.conditions.failed_for(vm.host, request.sent, request.done)
                self.complain("P90" if failed_s else "P1", f"{vm}: {request}, although a copy survives; reads failed for {failed_s:.2f} s")
                continue
            loss = max(causes, key=lambda cause: (cause["pages"], cause["t"]))
            self.allowed[f"EIO after {loss['why']}"] += 1
            if loss["pages"] < NEVER:
                self.damaged[vm.host][vm.serial].add(range(must_read[0], must_read[-1] + 1))

    def check_damage(self):
        for host, failures in self.damaged.items():
            limit = sum(loss["pages"] for loss in self.events["loss"] if loss["node"] in (host, None) and loss["pages"] < NEVER)
            if (cost := sum(map(fewest_pages, failures.values()))) > limit:
                self.complain("P37", f"{host}: bad blocks that can hold {limit} records cost {cost} pages")

    def renewed(self, vm, page, loss, by):
        """Whether the page was written whole or freed after the loss, and before `by`.

        A read shows as well that it has outlived its host's disk. After other losses, it may have come from DRAM.
        """
        after, reads_count = loss.get("until", loss["t"]), loss["pages"] == NEVER and loss["node"]
        return any((reads_count or request.kind != READ) and request.error == 0 and request.covers(page)
                   and after < request.sent and request.done < by for request in self.by_page[vm.serial, page])

    def was_free(self, vm: Vm, page: int, t: float) -> bool:
        requests = [request for request in self.by_page.get((vm.serial, page), ()) if request.kind != READ and request.sent < t]
        written = max((register.last_chance(request) for request in requests if request.kind != TRIM), default=0)
        return any(request.kind == TRIM and request.error == 0 and request.covers(page) and request.sent > written for request in requests)

    def check_survivors(self):
        """The loss of a host's disk costs a VM at most those pages that `vm ls` did not show in the pool.

        Use may bring a page back from the pool, so those that were used since the count are exempt.
        """
        for loss in self.events["loss"]:
            for serial, (counted, in_pool) in loss.get("in_pool", {}).items():
                vm, requests = self.vms[serial], self.by_vm[serial]
                others = [other for other in self.losses(vm) if other is not loss]
                if any(other["t"] < loss["t"] and (other["node"] is None or other["t"] > counted) for other in others):
                    continue
                used = {page for r in requests if r.done > counted - 0.5 and r.sent < loss["t"] for page in r.pages()}
                next_loss = min((other["t"] for other in others if other["t"] >= loss["t"]), default=NEVER)
                failures = [r.pages() for r in requests if r.error == EIO and loss["t"] < r.sent and r.done < next_loss and not self.met_failing_reads(r)]
                free = [range(page, page + 1) for page in range(vm.pages) if self.was_free(vm, page, counted)]
                lost = fewest_pages(filter(used.isdisjoint, failures + free))
                self.checked["pool pages taken back"] += in_pool
                if lost > vm.pages - in_pool:
                    self.complain("P28", f"{vm} had {in_pool} of {vm.pages} pages in the pool when the host lost its disk "
                                         f"at {loss['t']:.1f}, and {lost} were lost or free")

    def check_quotas(self):
        """A tight VM sends batches of one kind of request, for different whole pages. So bounds on what it stores are known after each."""
        for vm in (vm for vm in self.vms.values() if vm.role == "tight"):
            surely, maybe, losses, last_loss = set(), set(), self.losses(vm), -1
            only_lost_disks = losses and all(loss["pages"] == NEVER and loss["node"] for loss in losses)
            for batch in batches(self.by_vm[vm.serial]):
                start, end = batch[0].sent, max(request.done for request in batch)
                if any(last_loss < loss["t"] <= end for loss in losses):
                    surely, last_loss = set(), start
                had, undisturbed = set(surely), not any(start <= loss["t"] <= end for loss in losses)
                for request in batch:
                    page = request.page
                    if request.kind == WRITE and not request.error:
                        maybe.add(page)
                        if request.error == 0 and undisturbed:
                            surely.add(page)
                    elif request.kind == TRIM and not request.error or request.seen == [ZERO]:
                        surely.discard(page)
                        if request.error == 0:
                            maybe.discard(page)
                    elif request.seen and last_loss < start:
                        surely.add(page)
                    elif request.kind == READ and request.error == EIO and only_lost_disks and not self.met_failing_reads(request):
                        maybe.discard(page)  # A lost page is not charged to the quota.
                quota = vm.quota_during(start, end)
                if quota is not None and len(surely) > quota:
                    self.complain("P20", f"{vm} has {len(surely)} pages at {end:.1f}, with a quota of {quota}")
                self.checked["batches at the quota"] += len(surely) == quota
                if quota is None or len(maybe) >= quota:
                    self.beyond_quota |= {request.number for request in batch if request.kind == WRITE and request.page not in had}

    def check_refusals(self):
        conditions = self.conditions
        for request in (request for request in self.history.requests if request.error == ENOSPC):
            vm, waited = self.vms[request.vm], request.done - request.sent
            if request.number in self.beyond_quota:
                self.allowed["ENOSPC beyond the quota"] += 1
                continue
            t = round(request.done * 4) / 4  # What was wrong earlier, and has been mended for NOTICE_S, is no reason.
            reason = conditions.reason_to_refuse(vm.host, t) or conditions.reason_to_refuse(vm.host, t - 0.5)
            if not reason:
                self.complain("P16", f"{vm}: {request}, with room on {' '.join(conditions.in_reach(vm.host, t))}; "
                                     f"links cut in the pool: {conditions.cuts_in_the_pool(t)}")
            elif waited < self.history.plan["write_timeout_s"] - 0.05:
                self.complain("P15", f"{vm}: {request} after only {waited:.2f} s")
            else:
                self.allowed[f"ENOSPC with {reason}"] += 1

    def check_waits(self):
        for request in (request for request in self.history.requests if request.done - request.sent > STALL_S):
            vm = self.vms[request.vm]
            # A read needs no catalog, but may be queued behind a change that does.
            changes = (other.done for other in self.by_vm[request.vm] if other.kind != READ and other.sent <= request.sent)
            if (t := self.conditions.needless_wait(vm.host, request.sent, request.done, True, (), max(changes, default=0))) is not None:
                self.complain("P24", f"{vm}: {request} had nothing to wait for from {t}")
        for hangup in self.events["hangup"]:
            vm, died = self.vms[hangup["vm"]], self.conditions.during(["down"], hangup["node"], hangup["dialled"], hangup["t"])
            in_pieces = hangup["longest"] * SECTOR > MIB // 2  # Such a reply cannot carry a late error.
            may_fail = any(loss["t"] < hangup["t"] for loss in self.losses(vm)) or self.conditions.failed_for(
                vm.host, hangup["t"] - NOTICE_S, hangup["t"])
            if not died and not (in_pieces and may_fail) and hangup["t"] < vm.removing:
                self.complain("P25", f"{hangup['node']} hung up on {vm.name} at {hangup['t']:.1f}")
        for reply in self.events["bad reply"]:
            self.complain("P7", f"{reply['node']} sent a reply that is not NBD's at {reply['t']:.1f}")

    def check_starts(self) -> None:
        """A host that is down excuses every wait, so its start must not take long. But in a new boot it must outlast its former lease."""
        for boot in self.events["boot id"]:
            if any(span.end < boot["t"] + LEASE_S for span in self.conditions.during(["down"], boot["node"], boot["t"], boot["t"])):
                self.complain("P116", f"{boot['node']} rebooted at {boot['t']:.1f}, and served before its former lease had ended")
        for span in (span for span in self.history.spans if span.kind == "down" and span.node in self.conditions.hosts):
            starts, boots = ([event["t"] for event in self.events[kind] if event["node"] == span.node and span.start <= event["t"] <= span.end]
                             for kind in ("start", "boot id"))
            is_restored = any(loss["t"] < span.end for loss in self.events["etcd loss"]) and any(era < span.end for era in self.conditions.eras)
            limit = STALL_S + (LEASE_WAIT_S if boots or is_restored else 0)
            if starts and (took := self.conditions.longest_calm(span.node, starts[-1], min(span.end, self.history.end))) > limit:
                self.complain("P24", f"{span.node} started at {starts[-1]:.1f}, and did not serve for {took} s in which it had nothing to wait for")

    def check_guests(self):
        for guest in self.events["guest"]:
            vm, ended, said = self.vms[guest["vm"]], guest["ended"] or self.history.end, " | ".join(guest["said"][-3:])
            who = f"the guest of {vm} [{guest['t']:.1f}, {ended:.1f}]"
            losses = [loss for loss in self.losses(vm) if loss["t"] < ended and loss.get("until", loss["t"]) > guest["t"] - 1]
            self.checked["pages checked by guests"] += guest["steps"]
            if "REPINNED" in guest["said"]:
                self.complain("P74", f"{who} has a thread that stays bound to other cores than its own")
            if any("WRONG" in line for line in guest["said"]):
                self.complain("P53", f"{who}: {said}")
            elif guest["code"] not in (0, None) and not guest["killed"]:
                if any(loss["pages"] == NEVER for loss in losses) and "lost" in said:  # A damaged record is kept, and waited for.
                    self.allowed["a guest stopped at a lost page"] += 1
                else:
                    self.complain("P55", f"{who} ended with {guest['code']}: {said}")
            shown = self.waits_for_damage(vm, guest["t"], ended, losses)
            for start, end in itertools.pairwise([guest["t"], *guest["progress"], ended]):
                if end - start > STALL_S and (t := self.conditions.needless_wait(vm.host, start, end, False, shown)) is not None:
                    self.complain("P54", f"{who} stood still from {start:.1f} to {end:.1f}, and had nothing to wait for from {t}")

    def waits_for_damage(self, vm, start, end, losses):
        """The seconds in which `status` showed that a guest waits for a lost or damaged page. The latter is charged to the bad blocks."""
        seconds = set()
        # A lost disk may come back until its host's next change.
        lost_disks = [(loss, self.first_write_after(vm.host, loss["t"]) + NOTICE_S) for loss in losses
                      if loss["node"] == vm.host and loss["pages"] == NEVER and loss["why"] != "host discard-pages"]
        for sample in (sample for sample in self.events["status"] if start < sample["began"] and sample["t"] < end):
            for problem in sample["status"]["problems"]:
                named = problem["code"] == "PAGE_UNREADABLE" and re.match(rf"{vm.name} waits for page (\d+)", problem["detail"])
                if not named or self.conditions.failed_for(vm.host, sample["began"] - NOTICE_S, sample["t"]):
                    continue
                if any(loss["t"] < sample["t"] and sample["began"] < until for loss, until in lost_disks):
                    seconds.add(int(sample["t"]))
                elif any(loss["t"] < sample["t"] and loss["pages"] < NEVER for loss in losses):
                    seconds.add(int(sample["t"]))
                    self.damaged[vm.host][vm.serial, start].add(range(int(named[1]), int(named[1]) + 1))
                else:
                    self.complain("P91", f"at {sample['t']:.1f} {problem['detail']}, although it has an undamaged copy")
        if seconds:
            self.allowed["a guest waits for a damaged page, and status says so"] += 1
        return seconds

    def first_write_after(self, host: str, t: float) -> float:
        """When the host first acknowledged one that was sent after `t`."""
        return min((request.done for request in self.history.requests
                    if request.kind == WRITE and request.error == 0 and request.sent > t and self.vms[request.vm].host == host), default=NEVER)

    def check_status(self):
        for sample in self.events["status"]:
            began, t, status = sample["began"], sample["t"], sample["status"]
            self.checked["status samples"] += 1
            pool = status["pool"]
            if max(pool["granted_bytes"], pool["used_bytes"]) > pool["capacity_bytes"]:
                self.complain("P19", f"at {t:.1f} status says {pool}")
            listed = {vm["id"]: vm for vm in status["vms"] if vm["answers"]}
            for shown in (shown for shown in listed.values() if shown["used_bytes"] > shown["quota_bytes"]):
                self.complain("P20", f"at {t:.1f} {shown['name']} uses {shown['used_bytes']} of {shown['quota_bytes']}")
            silent = {problem["node"] for problem in status["problems"] if problem["code"] in ("HOST_DOWN", "HOST_RECOVERING")}
            for vm in self.vms.values():
                shown, quota = listed.get(vm.id), vm.quota_during(began, t)
                if shown and vm.removed < began:
                    self.complain("P49", f"at {t:.1f} {vm} is back, which was removed at {vm.removed:.1f}")
                elif not shown and vm.added < began and t < vm.removing and vm.host not in silent:
                    self.complain("P48", f"at {t:.1f} {vm.host} answers, and lacks {vm.name}")
                elif shown and quota and shown["quota_bytes"] != quota * PAGE:
                    self.complain("P51", f"at {t:.1f} {vm} has a quota of {shown['quota_bytes'] // PAGE} pages, not {quota}")

    def check_listings(self):
        """A `vm ls` that succeeds without a warning lists every VM."""
        for listing in self.events["listing"]:
            self.checked["listings"] += 1
            for vm in self.vms.values():
                if vm.added < listing["began"] and listing["t"] < vm.removing and vm.name not in listing["names"]:
                    self.complain("P71", f"at {listing['t']:.1f} `vm ls` succeeded, gave no warning, and left out {vm}")

    def check_figures(self):
        for sample in self.events["hosts"]:
            for host in sample["hosts"]:
                if host.get("serving") and host["memory_held_bytes"] > host["memory_budget_bytes"]:
                    self.complain("P57", f"at {sample['t']:.1f} {host['name']} holds {host['memory_held_bytes']} "
                                         f"with a budget of {host['memory_budget_bytes']}")
        for sample in (sample for sample in self.events["metrics"] if sample["node"].startswith("pool")):
            figures = sample["figures"]
            if max(figures["pool_granted_bytes"], figures["pool_used_bytes"]) > figures["pool_capacity_bytes"]:
                self.complain("P19", f"at {sample['t']:.1f} {sample['node']} says {figures}")
        for count in self.events["at rest"]:
            if not count["least"] <= count["shown"] <= count["most"]:
                self.complain("P62", f"at rest {count['name']} has {count['least']} to {count['most']} pages, and status says {count['shown']}")

    def check_exits(self):
        spent = set()
        for end in self.events["exit"]:
            if reason := self.reason_to_exit(end, spent):
                self.allowed[f"an exit {reason}"] += 1
            else:
                self.complain("P25", f"{end['node']} ended by itself at {end['t']:.1f} with {end['code']}: {end['words']}")
        for command in self.events["command"]:
            if command["code"] is None or command["code"] < 0:
                self.complain("P25", f"`tierswap {command['words']}` at {command['began']:.1f} {'crashed' if command['code'] else 'hung'}")

    def reason_to_exit(self, end, spent):
        """The exits that the runbook describes. No reason covers death by a signal."""
        node, words = end["node"], end["words"]
        if end["code"] < 0:
            return None
        kind, number = node.split("/")
        removals = (command for command in self.events["command"] if command["words"].split()[:3] == [kind, "rm", number])
        if "was retired" in words and any(command["began"] < end["t"] for command in removals):
            return "of a retired node"
        if "the NVM is damaged" in words and end["torn_copy_age"] is not None and end["torn_copy_age"] <= TORN_COPY_SYNCS:
            return "on a recent copy that was taken during a write"
        if "the NVM cannot be read" in words and end["starting"] and self.conditions.failed_for(node, end["t"] - NOTICE_S, end["t"]):
            return "as it starts on a disk that cannot be read"
        if "another process has served" in words:
            for cause in (cause for cause in self.events["other start"] if cause["node"] == node and cause["t"] < end["t"]):
                if (node, cause["t"]) not in spent:
                    spent.add((node, cause["t"]))
                    return "once, on the traces of another start"
        return None

    def check_steps(self):
        """What a fault or a client saw for itself, with no history needed."""
        for step in self.events["seen"]:
            self.checked[f"steps for {step['promise']}"] += 1
            if not step["held"]:
                self.complain(step["promise"], f"at {step['t']:.1f}: {step['what']}")


def batches(requests):
    """Groups requests, which are in the order of their sending, into runs that overlap in time."""
    groups, end = [], -1
    for request in requests:
        if request.sent > end:
            groups.append([])
        groups[-1].append(request)
        end = max(end, request.done)
    return groups
