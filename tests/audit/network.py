"""Cuts between nodes that share the loopback of a network namespace of our own.

Each node runs under its own group id, which marks the connections that it dials. A port says whom they reach.
"""

import os
import subprocess

ISOLATED = "AUDIT_OWN_NETWORK"


def isolate(command):
    """The command, run in new namespaces if that is permitted. Then nothing outlives it."""
    wrapper = ["unshare", "--net", "--mount", "--pid", "--mount-proc", "--kill-child",
               "env", f"{ISOLATED}=1", "sh", "-c", 'ip link set lo up && "$@"; exit $?', "-"]
    trial = subprocess.run(["env", *wrapper, "nft", "list", "tables"], capture_output=True)
    return wrapper + command if trial.returncode == 0 else command


def can_cut():
    return ISOLATED in os.environ


def apply(nodes, cuts):
    """Drops what the first node of each pair sends to the second, whoever dialled."""
    marks = [f"meta skgid {node.group} ct direction original ct mark set {node.group}" for node in nodes]
    drops = [f"ct mark {sender.group} tcp dport {port} drop" for sender, receiver in cuts for port in receiver.ports]
    drops += [f"ct mark {receiver.group} tcp sport {port} drop" for sender, receiver in cuts for port in sender.ports]
    rules = ["flush ruleset", "table ip audit {", "chain sent { type filter hook output priority 0;", *marks, "}",
             "chain received { type filter hook input priority 0;", *drops, "}", "}", ""]
    subprocess.run(["nft", "-f", "-"], input="\n".join(rules), text=True, check=True)
