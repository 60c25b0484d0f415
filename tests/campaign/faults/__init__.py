"""Everything that is done to the cluster. Importing a module lists its faults in FAULTS."""

from tests.campaign.faults import (
    disks, drives, etcd_loss, guests, intruders, leases, links, pool_changes, processes, recoveries, signers, storms, thieves, upgrades
)
from tests.campaign.faults.common import FAULTS

__all__ = ["FAULTS", "disks", "drives", "etcd_loss", "guests", "intruders", "leases", "links", "pool_changes", "processes", "recoveries", "signers",
           "storms", "thieves", "upgrades"]
