"""Answers that a stolen key leaves unread cost the rightful node nothing once that key is revoked."""

import json
import unittest
from contextlib import closing, suppress
from http.client import HTTPConnection

from tests.harness.processes import wait_until
from tests.security.stolen_key_test import FloodTest, encoded
from tests.vms.api_test import connect

ANSWERS_PER_CALLER = 16  # As in src/etcd/tuning.h.


class UnreadAnswers(FloodTest):
    def new_key_is_answered(self) -> bool:
        with suppress(OSError):
            return self.create(self.connect(), "owned/host/1/new", "1")[0] == 200
        return False

    def leave_answer_unread(self, line: HTTPConnection, request: str) -> None:
        """etcd's own gateway, on rare occasions, breaks off one of many large answers. That one is asked for again."""
        answer = line.getresponse()
        if answer.status == 500:
            self.assertEqual(json.load(answer), {"error": "unexpected EOF", "message": "unexpected EOF", "code": 13})
            line.request("POST", "/v3/kv/range", request)
            answer = line.getresponse()
        self.assertEqual(self.enterContext(answer).status, 200)

    def test_they_do_not_outlast_the_revocation(self) -> None:
        """Each answer is larger than the sockets' buffers, and none times out while the test runs."""
        self.cluster.node("etcd/0").configure(answer_timeout_s=3600)
        self.cluster.crash("etcd/0")
        with closing(connect(self.cluster, "etcd/0", self.cluster.dir / "keys/admin")) as line:
            for number in range(4):
                line.request("POST", "/v3/kv/put", json.dumps({"key": encoded(f"{self.root}large/{number}"), "value": encoded("a" * 10**6)}))
                line.getresponse().read()
        request = json.dumps({"key": encoded(self.root + "large/"), "range_end": encoded(self.root + "large/\xff")})
        lines = [self.connect() for _ in range(ANSWERS_PER_CALLER)]
        for line in lines:
            line.request("POST", "/v3/kv/range", request)
        for line in lines:
            self.leave_answer_unread(line, request)
        self.cluster.command("keys", "revoke", "host/1", "--force")
        wait_until(self.new_key_is_answered, "an answer to the new key")


if __name__ == "__main__":
    unittest.main()
