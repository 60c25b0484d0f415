"""Scenarios in which etcd's members lose their disks, cannot tell that they have not, or are called by a thief."""

import itertools
import json
import ssl
import time
from base64 import b64decode
from contextlib import ExitStack, closing
from http.client import HTTPSConnection
from pathlib import Path

from tests.audit.etcd_campaign import Campaign
from tests.audit.stages import discard_when_asked, during, pool_pages, populate, sweep, trust_catalog_when_asked


def everything_goes_back(rig):
    """No etcd member will vote, so the runbook's way out is taken. The registry is then old as well."""
    populate(rig)
    rig.keep_disks("*")
    for _ in range(2):
        rig.each_page("a", "write")
        during(rig.down("host/0"), 0)
    during(rig.down("*", "rollback"), 0.5, 5)
    with rig.down("etcd/[12]", "wipe"), rig.down("etcd/0"):
        (survivor,) = rig.find("etcd/0")
        survivor.start("--alone")
        rig.wait_for("the survivor", lambda: not any(problem["node"] == "etcd/0" for problem in rig.status()["problems"]))
        survivor.kill()
    discard_when_asked(rig, "host/0", "host/1")
    sweep(rig)
    rig.each_page("a", "write")
    during(rig.down("host/0", "wipe"), 0)


def etcd_lost(rig):
    """The runbook's way out; a minute later the registry must be fit to recover a host from."""
    populate(rig)
    with rig.down("etcd/*", "wipe"):
        for member in rig.find("etcd/*"):
            member.reboot()
            member.configured_path("first_start").touch()
    rig.heal()
    time.sleep(60)
    during(rig.down("host/0", "wipe", spares=pool_pages(rig, "cold")), 0)


def former_seat(rig):
    """All members reboot, and one has a disk from before it last rejoined. It may exit, as its unit starts it again."""
    populate(rig)
    (member,) = rig.find("etcd/2")
    member.keep_disk()
    during(rig.down("etcd/2", "wipe"), 0)
    rig.heal()
    with rig.down("etcd/[01]", "reboot"):
        with rig.down("etcd/2", "rollback"):
            member.reboot()
        time.sleep(3)
    for _ in range(5):
        if not member.alive(within_s=5):
            member.start()
    if not member.alive(within_s=3):
        raise TimeoutError("a member with a disk from a former seat keeps exiting")


def has_quorum(status):
    return sum(problem["code"] == "ETCD_DOWN" for problem in status["problems"]) < 2


def newest_log_away(rig):
    """All members reboot. One missed a write and one has lost it, so those two must wait for the third.

    The two would look the same if both had lost later writes, so that is a restore, and the host without a disk must ask."""
    populate(rig)
    rig.keep_disks("etcd/1")
    with ExitStack() as later:
        with rig.down("etcd/2", "reboot"):
            rig.wait_for("a quorum", lambda: has_quorum(rig.status()))
            rig.add_vm("late", 0, 1)
            later.enter_context(rig.down("host/0", "wipe"))  # Now only etcd knows of that VM.
            later.enter_context(rig.down("etcd/0", "reboot"))
            with rig.down("etcd/1", "rollback") as (member,):
                member.reboot()
        for _ in range(10):
            time.sleep(1)
            rig.expect(not has_quorum(rig.status()), "a quorum formed without the newest log")
    trust_catalog_when_asked(rig)
    rig.heal()
    rig.vm("late")


def member_gone_for_good(rig):
    """The others reboot meanwhile. The runbook has two ways out, and neither loses a VM."""
    populate(rig)
    for way in "trust", "replace":
        with rig.down("etcd/2", "wipe") as (gone,):
            gone.reboot()
            rig.wait_for("a quorum", lambda: has_quorum(rig.status()))
            rig.add_vm(way, 0, 1)
            during(rig.down("etcd/[01]", "reboot"), 0, 3)
            if way == "trust":
                with rig.down("etcd/[01]") as waiting:
                    for member in waiting:
                        member.start("--trust-disk")
                    rig.wait_for("the trusted members", lambda: has_quorum(rig.status()))
                    for member in waiting:
                        member.kill()
                rig.wait_for("a quorum of two", lambda: has_quorum(rig.status()))
        rig.heal()
        during(rig.down("host/0", "wipe"), 0)
        rig.vm(way)


def play_campaign(rig, size, rounds):
    """Guests are under load meanwhile, and must not notice."""
    populate(rig, options=[f"--etcd-nodes={size}"])
    with rig.fault("campaign", rig.find("etcd/*")) as members:
        Campaign(members, Path(rig.cluster, "keys"), seed=2, bulk=True).run(rounds)


def campaign_of_three(rig):
    play_campaign(rig, size=3, rounds=18)


def campaign_of_five(rig):
    play_campaign(rig, size=5, rounds=12)


def ask_etcd(rig, holder, call, request):
    """Calls etcd's JSON gateway with the key of a node, or of the operator. Returns None if that is refused."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
    context.check_hostname, context.verify_mode = False, ssl.CERT_NONE
    context.load_cert_chain(*([node.configured_path(part) for node in rig.find(holder) for part in ("certificate", "key")]
                              or [Path(rig.cluster, "keys", name) for name in ("admin.crt", "admin.key")]))
    with closing(HTTPSConnection("127.0.0.1", rig.find("etcd/0")[0].ports[0], timeout=20, context=context)) as line:
        line.request("POST", "/v3/" + call, json.dumps(request))
        answer = line.getresponse()
        return json.load(answer) if answer.status == 200 else None


def swap(compared, **change):
    return "kv/txn", {"compare": [{**compared, "target": "VALUE"}], "success": [change]}


def forgeries(record, own):
    """Ways to change another node's record, some under cover of the thief's own."""
    key, forged = {"key": record["key"]}, {**record, "value": own["value"]}
    yield from (("kv/put", forged), ("kv/deleterange", key), swap(record, request_put=forged), swap(record, request_delete_range=key))
    yield from (swap(own, request_put=forged), swap(own, request_delete_range=key))
    yield swap(own, request_delete_range={"key": own["key"], "range_end": "AA=="})
    yield swap(own, request_txn={"success": [{"request_put": forged}]})
    call, honest = swap(own, request_put=own)
    yield from ((call, {**honest, branch: [{"request_put": own}, {"request_put": forged}]}) for branch in ("success", "failure"))


def stolen_keys(rig):
    """Each record is open to one node at most. The others can neither forge nor erase it, nor change the members."""
    populate(rig)
    everything, thieves = {"key": "AA==", "range_end": "AA=="}, [node.name for node in rig.find("host/* pool/*")]
    records = [{part: found[part] for part in ("key", "value")} for found in ask_etcd(rig, "operator", "kv/range", everything)["kvs"]]
    member = ask_etcd(rig, "operator", "cluster/member/list", {})["members"][-1]["ID"]
    owned = {thief: [record for record in records if ask_etcd(rig, thief, *swap(record, request_put=record))] for thief in thieves}
    keys = [b64decode(record["key"]) for own in owned.values() for record in own]
    rig.expect(len(keys) == len(set(keys)), f"a record is open to several nodes: {sorted(keys)}")
    rig.expect(all(owned.values()), "these requests are refused even for a node's own records")
    for thief, record in itertools.product(("host/1", "pool/1"), records):
        for attempt in forgeries(record, owned[thief][0]) if record not in owned[thief] else ():
            rig.expect(ask_etcd(rig, thief, *attempt) is None, f"{thief} may change {b64decode(record['key'])} by {attempt}")
    for attempt in (("kv/deleterange", everything), ("cluster/member/remove", {"ID": member}), ("auth/user/add", {"name": "root"}),
                    ("cluster/member/add", {"peerURLs": ["https://127.0.0.1:1"], "isLearner": True})):
        for thief in "host/1", "pool/1":
            rig.expect(ask_etcd(rig, thief, *attempt) is None, f"{thief} may call {attempt[0]}")
