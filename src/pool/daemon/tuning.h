// The tuning constants of the pool node daemon.
#pragma once

#include <cstddef>

namespace tierswap::tuning {

// The daemon's nice value. It is the highest priority, because where a pool node shares a machine
// with hosts, they all wait for it.
constexpr int kPoolNodeNice = -20;
// By default half of the cores send and receive segments, up to this many. Each manages about
// 1.5 GB/s, so more would only wait for the loop.
constexpr size_t kMaxDefaultIoThreads = 8;

}  // namespace tierswap::tuning
