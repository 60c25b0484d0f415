"""Which faults may make a host wait for an operator. The rules are 8, 12 and 13 of lab/spec/ledger.md."""

from tests.campaign.conditions import Conditions
from tests.campaign.history import NEVER


def may_be_restored(conditions: Conditions, era: float, t: float) -> bool:
    """An era is a restore, and no mere cold start, only if a member had an old, empty or damaged disk that it had not replaced by then."""
    return any(loss["t"] <= t and any(span.end >= began for span in conditions.during(["down"], loss["node"], loss["t"], loss["t"]))
               for loss in conditions.events["etcd loss"] for began in conditions.eras if era <= began <= t)


def calls_for(conditions: Conditions, order: str, host: str, t: float) -> bool:
    losses = [loss for loss in conditions.events["loss"] if loss["t"] <= t]
    if order == "discard-pages":
        return any(loss["node"] is None for loss in losses)
    stopped = min((span.start for span in conditions.during(["down"], host, t, t)), default=t)
    eras = conditions.open_eras(host, t)
    if order == "trust-catalog":
        return bool(eras) and any(loss["node"] == host and loss["pages"] == NEVER and loss["t"] >= stopped for loss in losses)
    has_rebooted = any(boot["node"] == host and stopped <= boot["t"] <= t for boot in conditions.events["boot"])
    return bool(eras) and has_rebooted and may_be_restored(conditions, eras[0], t)
