// The tuning constants of the pool node daemon.
#pragma once

namespace tierswap::tuning {

// The daemon's nice value. It is the highest priority, because where a pool node shares a machine
// with hosts, they all wait for it.
constexpr int kPoolNodeNice = -20;

}  // namespace tierswap::tuning
