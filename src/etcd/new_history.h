// A restored or emptied etcd begins a new history, but a disk of the former one may turn up again.
// Members that catch up compare logs by their terms (see catch_up.h), so a new history begins at a
// term that no former one has reached: the number of milliseconds since 1970.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// Whether elections alone cannot have led from `own_term` to `term`.
bool is_of_later_history(uint64_t term, uint64_t own_term);

// Raises the term on this member's disk, durably. etcd must not be running.
Result<> begin_new_history(const EtcdMemberConfig& config);

// The first log of a member without data, which etcd would begin at term 1. etcd never completes a
// first log that a crash has left without entries, so it writes it aside.
class FirstLog {
 public:
  // Both delete what is left of one that was not installed.
  explicit FirstLog(const EtcdMemberConfig& config);
  ~FirstLog() { discard(); }

  Result<> write();    // It leaves etcd's sockets.
  Result<> install();  // Makes it the member's disk, durably and with the new term.

 private:
  void discard() const;

  const EtcdMemberConfig& config_;
  EtcdMemberConfig aside_;
};

}  // namespace tierswap
