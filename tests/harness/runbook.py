"""Runs the commands of docs/runbook.md and docs/maintenance.md as the pages have them."""

import os
import re
import subprocess

from tests.harness.cluster import Cluster
from tests.harness.processes import ROOT, TIERSWAP, run


def commands_in(heading: str) -> str:
    pages = (ROOT / "docs/runbook.md").read_text() + (ROOT / "docs/maintenance.md").read_text()
    section = pages.split(f"## {heading}\n")[1].split("\n#")[0]
    return "".join(re.findall(r"(?m)^ {4,}(\S.*\n)", section))


def paste(commands: str, cluster: Cluster, **stand_ins: str) -> subprocess.CompletedProcess[str]:
    """As into a shell, which goes on after a line that fails. Each of `stand_ins` is shell code that takes a program's place."""
    stand_ins = {"tierswap": f'"{TIERSWAP}" "$@"', **stand_ins}
    functions = "".join(f"{name}() {{ {code}; }}\n" for name, code in stand_ins.items())
    environment = os.environ | {"TIERSWAP_CLUSTER": str(cluster.dir), "TMPDIR": str(cluster.scratch)}
    return run("bash", input=functions + commands, env=environment, cwd=cluster.scratch, check=False)
