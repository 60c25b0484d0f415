// The last heads that this process has sent to one place: the root, or a pool node. Nobody copies
// heads, so any other of its epoch that it finds there is from a future that was undone, as by a
// return to a snapshot of the machine. The ledger owns these.
#pragma once

#include <algorithm>
#include <deque>

#include "format/ledger.pb.h"
#include "format/serial.h"
#include "host/ledger/tuning.h"

namespace tierswap {

class SentHeads {
 public:
  // Call it before the head leaves. The numbers must not fall.
  void note(const pb::LedgerHead& head) {
    if (sent_.empty() || sent_.back() != name_of(head)) sent_.push_back(name_of(head));
    if (sent_.size() > tuning::kRememberedHeads) sent_.pop_front();
  }

  uint64_t last_commit() const { return sent_.empty() ? 0 : sent_.back().second.commits; }

  // Whether this process, which has that epoch, is sure never to have sent this head with a change.
  bool disowns(const pb::LedgerHead& head, Epoch own) const {
    if (Epoch{head.number().epoch()} != own || decode(head.counter()).is_unchanged()) return false;
    const bool may_be_forgotten = !sent_.empty() && head.number().count() < sent_.front().first;
    return !may_be_forgotten && std::ranges::count(sent_, name_of(head)) == 0;
  }

 private:
  using Name = std::pair<uint64_t, CommitCounter>;

  static Name name_of(const pb::LedgerHead& head) {
    return {head.number().count(), decode(head.counter())};
  }

  std::deque<Name> sent_;
};

}  // namespace tierswap
