"""Domains of the kind that Nova writes, which name no emulator, under a libvirtd whose QEMU is tierswap."""

import grp
import json
import unittest
from pathlib import Path

from tests.harness.cluster import Cluster
from tests.harness.idle_qemu import QEMU
from tests.harness.libvirt_host import NOBODY, LibvirtHost, open_to_nobody, require_libvirt
from tests.harness.processes import wait_until
from tests.harness.switched_root import laid_over_usr, switched_root

UUID = "9a41f7c2-6d3e-4b58-a0c9-1e7b2d5f8c30"
INSTANCE = f"""
    <uuid>{UUID}</uuid>
    <metadata><nova:instance xmlns:nova='http://openstack.org/xmlns/libvirt/nova/1.1'><nova:name>web</nova:name></nova:instance></metadata>
    <sysinfo type='smbios'><system><entry name='product'>OpenStack Nova</entry><entry name='uuid'>{UUID}</entry></system></sysinfo>
    <clock offset='utc'><timer name='pit' tickpolicy='delay'/><timer name='rtc' tickpolicy='catchup'/></clock>"""
DEVICES = """
    <rng model='virtio'><backend model='random'>/dev/urandom</backend></rng>
    <video><model type='virtio'/></video> <input type='tablet' bus='usb'/>
    <memballoon model='virtio' autodeflate='on' freePageReporting='on'><stats period='10'/></memballoon>"""
FILE_BACKED = "<memoryBacking><source type='file'/><access mode='shared'/><allocation mode='immediate'/><discard/></memoryBacking>"


class Nova(unittest.TestCase):
    def setUp(self) -> None:
        require_libvirt()
        self.cluster = self.enterContext(Cluster(hosts=2, etcd_nodes=1, host_nvm="256MiB", pool_node_nvm="256MiB",
                                                 guest_group=grp.getgrgid(NOBODY).gr_name))
        public = open_to_nobody(self.cluster)
        launcher = laid_over_usr(switched_root(self.cluster.scratch / "root", Path("/usr/bin") / QEMU))
        self.source, self.target = (self.enterContext(LibvirtHost(self.cluster, host, public, launcher)) for host in range(2))

    def migrate(self, name: str) -> str:
        """With the flag that many clouds always set. Returns the error, if it fails."""
        streams = self.cluster.scratch / "streams"
        streams.mkdir(exist_ok=True)
        streams.chmod(0o777)
        done = self.source.virsh("migrate", "--live", "--postcopy", name, self.target.uri, f"unix://{streams}/{name}", check=False)
        return done.stderr if done.returncode else ""

    def test_an_instance_is_paged_and_migrates_while_a_file_backed_one_runs_unpaged(self) -> None:
        self.cluster.command("vm", "preset", UUID, "--host", 0, "--resident", "96MiB", "--max", "96MiB")
        self.source.define("instance-00000001", 256, DEVICES, INSTANCE)
        self.source.define("instance-00000002", 64, DEVICES, FILE_BACKED)
        self.assertIn(f"<emulator>/usr/bin/{QEMU}</emulator>", self.source.virsh("dumpxml", "instance-00000001").stdout)
        self.source.virsh("start", "--paused", "instance-00000002")
        guest = self.source.boot("instance-00000001")
        guest.type("churn 130")
        guest.expect("all right")

        self.assertEqual(self.migrate("instance-00000001"), "")
        guest = self.target.console("instance-00000001")
        guest.type("round")
        guest.expect("all right")
        self.assertGreater(self.cluster.vm("instance-00000001@1")["used_bytes"], 0)
        self.assertEqual(self.cluster.vm("instance-00000001@1")["resident_max_bytes"], 96 << 20)
        listed = wait_until(lambda: self.cluster.command("vm", "ls", "--unpaged", "--json", check=False).stdout, "the hosts to list their guests")
        self.assertEqual({(guest["name"], guest["host"], guest["why_unpaged"].partition(":")[0]) for guest in json.loads(listed)},
                         {("instance-00000001", "host/1", ""), ("instance-00000002", "host/0", "memory-backend-file")})

    def test_a_source_that_could_switch_to_post_copy_is_refused_by_name(self) -> None:
        self.source.define("instance-00000003", 64, "", INSTANCE)
        self.cluster.command("vm", "preset", UUID, "--host", 0, "--unpaged")
        self.cluster.command("vm", "preset", UUID, "--host", 1, "--paged")
        self.source.virsh("start", "instance-00000003")
        self.assertIn("tierswap: this guest's source could switch to post-copy", self.migrate("instance-00000003"))
        self.assertEqual(self.source.virsh("domstate", "instance-00000003").stdout.strip(), "running")


if __name__ == "__main__":
    unittest.main()
