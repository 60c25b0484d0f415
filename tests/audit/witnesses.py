"""Which pool nodes keep host/0's ledger, for scenarios that must take away those and not others."""

import json
from base64 import b64decode

from tests.audit.members import ask_etcd
from tests.audit.rig import Rig
from tests.security.one_pool_key_test import fields

SET, WITNESSES, NODE = 4, 2, 1  # Fields in src/format/ledger.proto.


def pool_by_role(rig: Rig) -> list[str]:
    """The names of the pool's nodes. The first four are the witnesses."""
    found = rig.wait_for("etcd's records", lambda: ask_etcd(rig, "operator", "kv/range", {"key": "AA==", "range_end": "AA=="}))
    record = next(json.loads(b64decode(entry["value"])) for entry in found["kvs"] if b64decode(entry["key"]).endswith(b"/disks/host/0"))
    named = fields(fields(b64decode(record["ledger_root"]))[SET][0])[WITNESSES]
    witnesses = {f"pool/{sum(fields(witness)[NODE])}" for witness in named}
    return sorted((node.name for node in rig.find("pool/*")), key=lambda name: name not in witnesses)
