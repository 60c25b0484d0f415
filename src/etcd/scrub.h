// Checks a running member's disk again and again, by itself (disk_check.h) and against the other
// members (second_opinion.h), and moves its seal on. The supervisor runs it on a thread of its own.
#pragma once

#include "etcd/known_values.h"
#include "etcd/member_config.h"

namespace tierswap {

// What the scrub shares with the proxy's thread.
struct ScrubNotes {
  KnownValues values;
  // It is asking whether etcd can do without this member, or has found that it can.
  std::atomic<bool> may_stop = false;
};

// The proxy tells other members `may_stop` here, as the body kMayStop.
inline constexpr const char* kScrubPath = "/disk/scrub";
inline constexpr const char* kMayStop = "it may stop";

// Returns only when etcd must stop, with the reason. Its next start finds the same damage.
Error scrub_etcd_disk(const EtcdMemberConfig& config, ScrubNotes& notes);

}  // namespace tierswap
