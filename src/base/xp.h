// An experiment: designs of the fault path take turns within one run. See journal/440.
#pragma once

#include <array>
#include <chrono>

namespace tierswap::xp {

enum : unsigned {
  kPlain = 1,         // No handoff.
  kMoveInBurst = 2,   // Move only within 1 ms of the last fault, or while the pool answers.
  kMoveIfSettled = 4, // Move only if the last fault came from that core too, or likewise.
  kWorkers = 8,       // Workers load every prefetch.
  kLoopPrints = 16,   // The loop takes the fingerprints.
  kIdleWake = 32,     // SCHED_IDLE in place of the binding.
  kPoll = 64,         // Poll after a fault that was served on another core.
  kFaultFirst = 128,  // The prefetcher runs after the fault's page is in.
  kDuringRead = 256,  // The prefetcher runs during the read.
  kPull = 512,        // Bring the guest to the fault thread's core, unless the pool is awaited.
  kRareLookUp = 1024, // Ask for the guest's core every 200 ms.
  kAlwaysLookUp = 2048,
  kAlwaysRealTime = 4096,
};
inline constexpr std::array<unsigned, 7> kVariants{
    0, kPull, kPull | kRareLookUp, kWorkers | kDuringRead | kLoopPrints, kAlwaysRealTime, kAlwaysLookUp,
    kPull | kRareLookUp | kWorkers | kDuringRead | kLoopPrints};

inline size_t index_at(std::chrono::steady_clock::time_point now) {
  const uint64_t slot = now.time_since_epoch() / std::chrono::milliseconds(170);
  const uint64_t n = kVariants.size();
  const uint64_t mixed = (slot / n * 0x9e3779b97f4a7c15) >> 32;
  return ((1 + mixed % (n - 1)) * (slot % n) + (mixed >> 16)) % n;
}

inline thread_local unsigned current = 0;
inline thread_local bool awaits_pool = false;
inline bool on(unsigned flag) { return (current & flag) != 0; }

}  // namespace tierswap::xp
