"""The arithmetic that the audit's judge and the campaign's share."""

from collections.abc import Iterable

WITNESSES = 4  # At most, for each host. No history says which nodes they are.
REPLACEMENT_S = 15  # Ample time for a host that has etcd to replace a witness, which it does after 5 s.


def fewest_pages(failures: Iterable[range]) -> int:
    """How many pages must be bad, if each of these ranges has a bad one."""
    count, last = 0, -1
    for pages in sorted(failures, key=lambda pages: pages.stop):
        if pages.start > last:
            count, last = count + 1, pages[-1]
    return count


def fewest_witnesses(pool: int, lost: set[str], long_gone: set[str], steady: int) -> int:
    """How many witnesses a host without etcd has at least, if the nodes `lost` do not count.

    When it last had etcd for REPLACEMENT_S, the nodes `long_gone` were away all the time, and `steady` others never.
    """
    size = min(WITNESSES, pool)
    unreplaced = min(len(lost & long_gone), max(0, size - steady))
    return size - len(lost - long_gone) - unreplaced
