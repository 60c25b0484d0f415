#include "etcd/founding.h"

#include <fstream>

#include "etcd/disk_copy.h"

namespace tierswap {

EraCause cause_of_empty_disk(const EtcdMemberConfig& config) {
  std::ifstream file(config.first_start);
  std::string text;
  std::getline(file, text);
  return text == kNewClusterText ? EraCause::new_cluster : EraCause::emptied;
}

Task<Founders::Verdict> Founders::count(std::span<EtcdPeer> peers, Duration timeout) {
  size_t founders = 1;
  for (EtcdPeer& peer : peers) {
    if (const auto* waiting = std::get_if<WaitingMember>(&peer.state())) {
      with_history_.erase(peer.id());
      if (has_history(waiting->reached)) with_history_.insert(peer.id());
      founders += waiting->is_founding;
    } else if (const auto* running = std::get_if<RunningMember>(&peer.state())) {
      // An etcd that is replaying its log does not show yet that it has had a quorum. But only a
      // founder has an empty database and such an era pending.
      if (running->has_had_quorum) {
        with_history_.insert(peer.id());
      } else if (const Result<DiskNotes> notes = co_await fetch_notes(peer, timeout);
                 notes && notes->pending_era > EraCause::cold_start && notes->seal.is_empty()) {
        with_history_.erase(peer.id());
        ++founders;
      } else {
        co_return Verdict::wait;
      }
    }
  }
  has_seen_history_ |= !with_history_.empty();
  if (!with_history_.empty()) co_return Verdict::catch_up;
  co_return founders > (peers.size() + 1) / 2 ? Verdict::found : Verdict::wait;
}

}  // namespace tierswap
