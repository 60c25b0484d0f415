// The tuning constants of the pool node daemon.
#pragma once

#include <cstddef>

namespace tierswap::tuning {

// The daemon's nice value. It is the highest priority, because where a pool node shares a machine
// with hosts, they all wait for it.
constexpr int kPoolNodeNice = -20;
// Thirteen of them then receive segments, each over 1 GB a second (journal/2722).
constexpr size_t kMaxDefaultIoThreads = 25;

}  // namespace tierswap::tuning
