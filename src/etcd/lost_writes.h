// Tells a power cut from a loss of writes, when members without a quorum have compared their logs.
// After the first the nodes go on by themselves. After the second they trust nothing that only etcd
// could have known; see registry/era.h.
#pragma once

#include "etcd/peer.h"

namespace tierswap {

// `members` has every member's answer. They are about to go on from the newest usable log.
bool may_have_lost_writes(std::span<const WaitingMember> members);

}  // namespace tierswap
