// Checks a running member's disk again and again, by itself (disk_check.h) and against the other
// members (second_opinion.h), and moves its seal on. The supervisor runs it on a thread of its own.
#pragma once

#include "etcd/member_config.h"

namespace tierswap {

// Returns only when etcd must stop, with the reason. Its next start finds the same damage.
Error scrub_etcd_disk(const EtcdMemberConfig& config);

}  // namespace tierswap
