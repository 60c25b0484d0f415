"""A host's swap disks and memory guests. With two such hosts and four pool nodes, all of 32 MiB, they fill 85% of every file."""

import json
import subprocess
import time
from urllib.parse import urlencode

from tests.audit.client import Client, Log
from tests.audit.fullness import FILE_MIB, OVERWRITES, page_cost
from tests.audit.rig import MIB
from tests.audit.stamps import PAGE
from tests.harness.processes import TIERSWAP, module_command

PATIENCE_S = 600
GUEST_PAGES = 3072
GUEST_PAGE_COST = 2048  # A little more than the average page of a guest takes, with its header and index.
GUESTS = {"day": {"thrashing": 1, "busy_s": 8}, "night": {"thrashing": 1, "busy_s": -8}, "freeing": {"freeing": 1}, "unmapping": {"unmapping": 1}}
DISKS_ROOM = int(2 * 0.85 * FILE_MIB * MIB) - len(GUESTS) * GUEST_PAGES * GUEST_PAGE_COST
DISK_PAGES = {"cold": 512, "dense": DISKS_ROOM // page_cost("dense") - 1024, "mixed": 512}


class Clients:
    def __init__(self, folder, host):
        self.folder, self.host, self.number = folder, host, host.settings["id"]
        self.log, self.listing = Log(folder / "sweeps.jsonl"), folder / "vms.json"

    def order(self, *words):
        while (result := subprocess.run([TIERSWAP, *words, "--cluster", self.folder / "cluster"], stdout=subprocess.PIPE)).returncode:
            time.sleep(1)
        return result.stdout

    def admit(self, name, pages):
        self.order("vm", "add", f"{name}{self.number}", f"--host={self.number}", f"--size={pages * PAGE}", f"--quota={pages * PAGE}")
        return json.loads(self.order("vm", "show", f"{name}{self.number}", "--json"))

    def fill(self):
        uris = {name: self.admit(name, pages)["uri"] + "&contents=dense" * (name != "mixed") for name, pages in DISK_PAGES.items()}
        for name, habits in GUESTS.items():
            settings = {"socket": self.admit(name, GUEST_PAGES)["memory_socket"], "pages": GUEST_PAGES, "resident": 384}
            uris[name] = f"memory:///{name}{self.number}?" + urlencode({**settings, "borrows": 1, "pause_ms": 6, **habits})
        for name in DISK_PAGES:
            Client(uris[name], self.log).each_page("write", patience_s=PATIENCE_S)
        self.listing.write_text(json.dumps(uris))

    def record(self, name, *arguments):
        return subprocess.Popen([*module_command("tests.audit.record"), "--seconds=3600", "--out", self.folder / f"{name}.jsonl", *arguments])

    def sweep(self, uris):
        """Reads every page, and writes the lost ones anew, so that the files stay full."""
        for name in DISK_PAGES:
            client = Client(uris[name], self.log)
            lost = [page for page, (error, _) in client.each_page("read", patience_s=PATIENCE_S).items() if error]
            client.each_page("write", lost, PATIENCE_S)

    def run(self, ending):
        if not self.listing.exists():
            self.fill()
        uris = json.loads(self.listing.read_text())
        recorders = [self.record("dense", uris["dense"], *OVERWRITES), self.record("mixed", uris["mixed"], "--pause-ms=4"),
                     self.record("guests", *(uris[name] for name in GUESTS), "--host-config", self.host.config)]
        self.sweep(uris)
        ending.wait()
        for recorder in recorders:
            recorder.terminate()
        if any([recorder.wait() for recorder in recorders]):
            raise RuntimeError("a recorder failed")
        self.sweep(uris)
