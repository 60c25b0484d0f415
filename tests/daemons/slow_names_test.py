"""A name server that is silent costs time, and nothing more."""

import os
import re
import socket
import unittest

from tests.harness.cluster import Cluster
from tests.harness.nbd_client import PAGE, NbdClient
from tests.harness.processes import run


@unittest.skipIf(os.geteuid() or run("unshare", "--mount", "true", check=False).returncode, "needs root and a mount namespace")
class SilentNameServer(unittest.TestCase):
    def test_a_rebooted_host_reaches_etcd_although_each_lookup_takes_5_s(self):
        cluster = self.enterContext(Cluster(etcd_nodes=1))
        uri, page = cluster.add_vm("vm"), os.urandom(PAGE)
        with NbdClient(uri) as disk:
            self.assertEqual(disk.write(0, page), 0)
        cluster.kill("host/0")
        cluster.forget_uptime("host/0")

        member, keys = cluster.config("etcd/0"), cluster.dir / "keys"
        cluster.kill("etcd/0")
        run("openssl", "req", "-x509", "-key", member.with_suffix(".key"), "-out", member.with_suffix(".crt"), "-subj", r"/CN=etcd\/0",
            "-CA", keys / "ca.crt", "-CAkey", keys / "ca.key", "-days", 365, "-addext", "basicConstraints=critical,CA:FALSE",
            "-addext", "subjectAltName=IP:127.0.0.1,DNS:etcd.tierswap")
        cluster.restart("etcd/0")

        address = "127.53.%d.%d" % divmod(os.getpid() % 65536, 256)
        self.enterContext(socket.socket(type=socket.SOCK_DGRAM)).bind((address, 53))
        files = {"resolv.conf": f"nameserver {address}\noptions timeout:5 attempts:1\n", "nsswitch.conf": "hosts: dns files\n",
                 "hosts": "127.0.0.1 etcd.tierswap\n"}
        for name, text in files.items():
            (cluster.scratch / name).write_text(text)
        config, port = cluster.config("host/0"), cluster.nodes["etcd/0"]["addresses"][0].split(":")[1]
        config.write_text(re.sub(rf"127\.0\.0\.1:{port}\b", f"etcd.tierswap:{port}", config.read_text()))
        mounts = "".join(f"mount --bind {cluster.scratch / name} /etc/{name} && " for name in files)
        cluster.nodes["host/0"]["argv"][:0] = ["unshare", "--mount", "sh", "-c", mounts + 'exec "$@"', "sh"]
        cluster.restart("host/0")
        cluster.wait_healthy()
        with NbdClient(uri) as disk:
            self.assertEqual(disk.read(0, PAGE), page)


if __name__ == "__main__":
    unittest.main()
