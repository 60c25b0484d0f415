"""A member does not depend on the settings that it inherits, and runs only an etcd whose files it knows."""

import os
import unittest
from unittest import mock

from tests.harness.cluster import Cluster
from tests.harness.processes import run


class InstalledEtcd(unittest.TestCase):
    def test_etcds_variables_do_not_stop_a_cluster(self) -> None:
        with mock.patch.dict(os.environ, ETCD_NAME="default", ETCD_DATA_DIR="/nonexistent"), Cluster(etcd_nodes=1) as cluster:
            cluster.wait_healthy()

    def test_another_version_is_refused(self) -> None:
        with Cluster(etcd_nodes=1) as cluster:
            cluster.kill("etcd/0")
            other = cluster.scratch / "etcd"
            for version in "3.3.25", "3.5.2", "3.5.15", "3.6.4":
                other.write_text(f"#!/bin/sh\necho etcd Version: {version}\n")
                other.chmod(0o755)
                refused = run(*cluster.nodes["etcd/0"]["argv"], env={**os.environ, "PATH": str(cluster.scratch)}, check=False)
                self.assertIn(f"is version {version}, and a member needs 3.4, or 3.5 from 3.5.16 on", refused.stderr)
            cluster.restart("etcd/0")
            cluster.wait_healthy()
