"""A member whose own disk is confirmed must not answer nodes while another member has an era pending."""

import base64
import http.client
import json
import ssl
from contextlib import closing

from tests.etcd.era_test import EraTest
from tests.harness.processes import wait_until


class LaggingMember(EraTest):
    plan = {"hosts": 1, "pool_nodes": 0, "etcd_nodes": 3}

    def read_as_host(self, key: str) -> str | None:
        """From etcd/0. None if it does not answer."""
        identity = self.cluster.config("host/0").with_suffix("")
        context = ssl.create_default_context(cafile=self.cluster.dir / "keys/ca.crt")
        context.load_cert_chain(identity.with_suffix(".crt"), identity.with_suffix(".key"))
        address = self.cluster.nodes["etcd/0"]["addresses"][0]
        try:
            with closing(http.client.HTTPSConnection(address, context=context, timeout=10)) as member:
                member.request("POST", "/v3/kv/range", json.dumps({"key": base64.b64encode(key.encode()).decode()}))
                answer = member.getresponse()
                found = json.load(answer).get("kvs") if answer.status == 200 else None
        except (OSError, http.client.HTTPException):
            return None
        return base64.b64decode(found[0]["value"]).decode() if found else None

    def test_it_shows_no_node_the_old_era_once_writes_are_lost(self) -> None:
        self.era()
        key = next(it for it in self.etcdctl("etcd/0", "get", "--prefix", "--keys-only", "/tierswap/").stdout.split() if it.endswith("/era"))
        before = wait_until(lambda: self.read_as_host(key), self.cluster.logs)
        others = ("etcd/1", "etcd/2")
        old = {member: self.cluster.snapshot(member) for member in others}
        self.put("etcd/0", "old")
        self.cluster.kill("etcd/0")
        self.put("etcd/1", "acknowledged")
        self.cluster.kill(*others)
        for member in others:
            self.cluster.roll_back(member, old[member])
            self.cluster.forget_uptime(member)
        self.cluster.restart("etcd/0", *others)
        first_answer = wait_until(lambda: self.read_as_host(key), self.cluster.logs)
        self.assertEqual(wait_until(lambda: self.get("etcd/0"), self.cluster.logs), "old")
        self.assertNotEqual(first_answer, before)
