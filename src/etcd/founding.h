// How members without data begin a history: at the cluster's first start, or after the loss of
// every disk. The file `first_start` allows that, but it may have outlived its purpose, and then
// the member would vote from an empty disk. So it founds only once a majority says that it is
// founding too, and while no member is known to have a history. Otherwise it catches up as usual.
#pragma once

#include "etcd/peer.h"
#include "registry/era.h"

namespace tierswap {

// By what the file `first_start` says.
EraCause cause_of_empty_disk(const EtcdMemberConfig& config);

// What one such member has heard from the others.
class Founders {
 public:
  enum class Verdict : uint8_t { wait, found, catch_up };

  // Call it after EtcdPeer::ask_all().
  Task<Verdict> count(std::span<EtcdPeer> peers, Duration timeout);
  // Some member has had a history, so the cluster is not new, whatever the file says.
  bool has_seen_history() const { return has_seen_history_; }

 private:
  std::set<uint32_t> with_history_;  // By their last answer, however long ago.
  bool has_seen_history_ = false;
};

}  // namespace tierswap
