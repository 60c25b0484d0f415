"""Times the admission of many VMs at once, and their removal, through the hosts' API.

    python3 -m tests.measurements.admission_rows [--hosts 100] [--vms 30] [--rounds 2]

Every host gets its VMs one after another, and all hosts at the same time. TMPDIR must be on a real disk.
"""

import argparse
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.measurements.fio_rows import cpu_seconds, print_row
from tests.vms.api_test import MIB, connect, exchange


def add(connection, name):
    status, answer = exchange(connection, "POST", "/v1/vms", {"name": name, "size_bytes": 8 * MIB, "quota_bytes": 8 * MIB})
    assert status == 201, answer
    return f"/v1/vms/{name}?id={answer['id']}"


def remove(connection, target):
    status, answer = exchange(connection, "DELETE", target)
    assert status == 200, answer


def with_descendants(pid):
    children = (child for path in Path(f"/proc/{pid}/task").glob("*/children") for child in path.read_text().split())
    return [pid, *(descendant for child in children for descendant in with_descendants(child))]


def timed(cluster, step, arguments):
    """Calls step(connection, argument) for each argument of each host. Returns a cell, and the results."""
    connections = [connect(cluster, f"host/{host}", cluster.dir / "keys/scheduler") for host in range(len(arguments))]
    etcd = [pid for name, node in cluster.nodes.items() if name.startswith("etcd") for pid in with_descendants(node["pid"])]
    start, cpu = time.monotonic(), cpu_seconds(etcd)
    with ThreadPoolExecutor(len(connections)) as threads:
        results = list(threads.map(lambda connection, own: [step(connection, one) for one in own], connections, arguments))
    return f"{time.monotonic() - start:.1f}; {cpu_seconds(etcd) - cpu:.1f}", results


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=100)
    parser.add_argument("--vms", type=int, default=30)
    parser.add_argument("--rounds", type=int, default=2)
    options = parser.parse_args()
    print("| Admitting: seconds; etcd's CPU seconds | Removing |\n|---|---|")
    with Cluster(hosts=options.hosts, pool_nodes=8, etcd_nodes=3, host_nvm="16MiB", pool_node_nvm="512MiB", overbook=14) as cluster:
        for turn in range(options.rounds):
            names = [[f"vm-{turn}-{host}-{vm}" for vm in range(options.vms)] for host in range(options.hosts)]
            admitting, targets = timed(cluster, add, names)
            print_row(admitting, timed(cluster, remove, targets)[0])


if __name__ == "__main__":
    main()
