"""Everything that is done to the cluster. Importing a module lists its faults in FAULTS."""

from tests.campaign.faults import disks, etcd_loss, guests, intruders, leases, links, pool_changes, processes, signers, storms, thieves, upgrades
from tests.campaign.faults.common import FAULTS

__all__ = ["FAULTS", "disks", "etcd_loss", "guests", "intruders", "leases", "links", "pool_changes", "processes", "signers", "storms", "thieves",
           "upgrades"]
