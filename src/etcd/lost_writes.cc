#include "etcd/lost_writes.h"

namespace tierswap {

bool may_have_lost_writes(std::span<const WaitingMember> members) {
  LogEnd newest;
  LogEnd committed;
  for (const WaitingMember& member : members) {
    newest = std::max(newest, member.log.end);
    committed = std::max(committed, member.reached.committed);
  }
  size_t with_committed = 0;
  size_t with_lost_data = 0;
  for (const WaitingMember& member : members) {
    // A damaged disk shows how far it had come. An old one had come further than it shows.
    // An entry with a hole counts, since no disk shows whether it was acknowledged.
    const bool had_more =
        member.reached.end > newest || (member.lost_data && member.log.end == newest);
    if (had_more || member.has_restore_pending) return true;
    with_committed += member.reached.end >= committed;
    with_lost_data += member.may_have_had_any_entry();
  }
  // A majority had synced each committed entry, and no power cut changes that.
  return with_committed <= members.size() / 2 || with_lost_data > members.size() / 2;
}

}  // namespace tierswap
