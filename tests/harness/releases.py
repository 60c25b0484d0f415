"""Finds the programs of earlier releases, which `make releases` builds."""

from pathlib import Path

from tests.harness.processes import ROOT, TIERSWAP, run


def program_of(release: str) -> str:
    found: str = run(ROOT / "tools/build-revision", "--find", Path(TIERSWAP).parent, release).stdout
    return found.strip()
