// Has a new era begin (registry/era.h) before a member with an unconfirmed disk answers any node.
//
// The era is a key in etcd, so it can be written only once there is a quorum. A member therefore
// notes the cause in its data folder before it changes or uses its disk, and its proxy turns nodes
// away until the era has begun. A member that copies its disk meanwhile takes the note along.
// A running member makes such a note too when another asks how long its log is. Its own disk is
// confirmed, but it may lack writes that only the others had.
#pragma once

#include <filesystem>
#include <optional>

#include "io/key_value.h"
#include "io/loop.h"
#include "registry/era.h"

namespace tierswap {

// `data` is the member's data folder. These two block. Of two causes, the graver one is kept.
Result<> note_pending_era(const std::filesystem::path& data, EraCause cause);
std::optional<EraCause> pending_era(const std::filesystem::path& data);

inline bool is_restore(std::optional<EraCause> cause) { return cause >= EraCause::emptied; }

// Returns once no era is pending. `etcd` must lead to this very member, since the others may still
// be those of a former cluster.
Task<> begin_pending_era(Loop& loop, KeyValue& etcd, std::filesystem::path data);

}  // namespace tierswap
