// The bounds that formats and more than one layer depend on.
#pragma once

#include <algorithm>

#include "base/units.h"

namespace tierswap {

inline constexpr uint64_t kPageSize = 4 * kKiB;
inline constexpr uint64_t kMaxVmBytes = 8192 * kGiB;  // Page numbers fit 31 bits.

// A pager takes memory for every page of its guest. A VM is charged for a guest of up to this size,
// so that a large swap disk with a small quota does not pay for a pager that it cannot have.
constexpr uint64_t largest_memory_guest(uint64_t quota_bytes) {
  return std::max(256 * kMiB, 32 * quota_bytes);
}

// A write that loses power may keep any subset of its sectors, each whole.
inline constexpr uint64_t kSectorSize = 512;

inline constexpr uint64_t kMaxSegmentBytes = 4 * kMiB;
inline constexpr uint32_t kMaxSegmentSlots = 4096;
// A pool node keeps so many versions of a bad block beside its own. A record lies in three blocks
// at most, and a reader tries every combination of their versions.
inline constexpr uint32_t kMaxVariantsOfBlock = 7;
inline constexpr uint32_t kMaxVariantsOfRead = 8 * 8 * 8;
inline constexpr uint64_t kMaxMessageBytes = 32 * kMiB;
// A node adds a few fields to a request that it relays, which must still fit a message.
inline constexpr uint64_t kMaxRequestBytes = kMaxMessageBytes - kKiB;

inline constexpr size_t kMaxVmNameLength = 64;
// A superblock has the name, and must fit a sector.
inline constexpr size_t kMaxClusterNameBytes = 200;

// The periods that a node's status covers: for its recent counters, and for a guest's stall time.
// They are part of the protocol, since the operator's tools interpret the figures by them.
inline constexpr Duration kRecentWindow = 10min;
inline constexpr Duration kStallWindow = 1min;

// Nodes and `tierswap status` warn this long before a certificate expires, as alerts.yml does.
inline constexpr std::chrono::days kCertificateWarningTime{31};

// Hosts and pool nodes compare hosts' uploads over about this long.
inline constexpr Duration kUploadFairnessTime = 1s;

}  // namespace tierswap
