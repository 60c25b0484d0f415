// The tuning constants of the pool node daemon.
#pragma once

#include <cstddef>

namespace tierswap::tuning {

// The daemon's nice value. It is the highest priority, because where a pool node shares a machine
// with hosts, they all wait for it.
constexpr int kPoolNodeNice = -20;
// The six that then serve reads are about a third busy with 50 hosts.
constexpr size_t kMaxDefaultIoThreads = 13;

}  // namespace tierswap::tuning
