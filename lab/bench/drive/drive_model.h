// When one NVMe drive that never tires would end each request. It is a stand-in for the benchmark.
//
// Reads and writes share one queue, in order of arrival, so a short read waits behind all that the
// drive has been given. The model lies in memory that a node and the benchmark share, and any
// thread of either may call it.
#pragma once

#include <algorithm>
#include <atomic>

#include "base/units.h"

namespace tierswap {

// What a drive has done since it was made.
struct DriveLoad {
  Duration busy{};
  uint64_t read_bytes = 0;
  uint64_t written_bytes = 0;
  uint64_t requests = 0;  // Reads and writes.
  uint64_t syncs = 0;

  DriveLoad since(const DriveLoad& earlier) const {
    return {busy - earlier.busy, read_bytes - earlier.read_bytes,
            written_bytes - earlier.written_bytes, requests - earlier.requests,
            syncs - earlier.syncs};
  }
};

class DriveModel {
 public:
  // The variables that name a node's model and its NVM file to the library of hooks/.
  static constexpr const char* kModelVariable = "TIERSWAP_DRIVE_MODEL";
  static constexpr const char* kNvmVariable = "TIERSWAP_DRIVE_NVM";

  // A request occupies the drive for its bytes and its own cost. A latency follows, which does not.
  static constexpr double kBytesPerSecond = 2e9;
  static constexpr Duration kRequestCost = 2us;
  static constexpr Duration kReadLatency = 80us;
  static constexpr Duration kWriteLatency = 20us;
  static constexpr Duration kSyncLatency = 100us;

  // Each of these returns when the request ends.
  Time read(uint64_t bytes, Time now) {
    read_bytes_ += bytes;
    return transfer(bytes, now) + kReadLatency;
  }

  Time write(uint64_t bytes, Time now) {
    written_bytes_ += bytes;
    const double share = write_share_;
    const Time turn = share == 0 ? now : occupy(share_free_at_, time_for(bytes, share), now);
    return std::max(transfer(bytes, now), turn) + kWriteLatency;
  }

  // With O_DSYNC. A node's records go so, which do not wait behind other hosts' uploads.
  Time write_and_sync(uint64_t bytes, Time now) {
    written_bytes_ += bytes;
    return sync(transfer(bytes, now) + kWriteLatency);
  }

  Time sync(Time now) {
    ++syncs_;
    return now + kSyncLatency;
  }

  // From now on write() gets only so much, as if other hosts took the rest. Zero ends that.
  void share_writes(double bytes_per_second) { write_share_ = bytes_per_second; }

  DriveLoad load() const {
    const uint64_t read = read_bytes_;
    const uint64_t written = written_bytes_;
    const uint64_t requests = requests_;
    return {time_for(read + written, kBytesPerSecond) + kRequestCost * requests, read, written,
            requests, syncs_};
  }

 private:
  static Duration time_for(uint64_t bytes, double bytes_per_second) {
    return std::chrono::round<Duration>(1s * (static_cast<double>(bytes) / bytes_per_second));
  }

  static Time occupy(std::atomic<Time>& free_at, Duration length, Time now) {
    Time start = free_at;
    while (!free_at.compare_exchange_weak(start, std::max(start, now) + length)) continue;
    return std::max(start, now) + length;
  }

  Time transfer(uint64_t bytes, Time now) {
    ++requests_;
    return occupy(free_at_, kRequestCost + time_for(bytes, kBytesPerSecond), now);
  }

  static_assert(std::atomic<Time>::is_always_lock_free && std::atomic<double>::is_always_lock_free,
                "a lock would not bind another process");

  std::atomic<Time> free_at_;
  std::atomic<Time> share_free_at_;
  std::atomic<double> write_share_ = 0;
  std::atomic<uint64_t> read_bytes_ = 0;
  std::atomic<uint64_t> written_bytes_ = 0;
  std::atomic<uint64_t> requests_ = 0;
  std::atomic<uint64_t> syncs_ = 0;
};

}  // namespace tierswap
