// The NVM between the superblocks, cut into equal extents, and which of them are free.
#pragma once

#include <algorithm>
#include <deque>
#include <optional>
#include <utility>
#include <vector>

#include "base/limits.h"

namespace tierswap {

// A device loses data in aligned blocks of this size.
inline constexpr uint64_t kBlockSize = 4 * kKiB;
constexpr uint64_t block_of(uint64_t offset) { return offset - offset % kBlockSize; }

enum class ExtentId : uint32_t {};

class Extents {
 public:
  static constexpr uint64_t kFirstOffset = 2 * kBlockSize;

  Extents(uint64_t disk_bytes, uint64_t extent_bytes)
      : bytes_(extent_bytes),
        claimed_((disk_bytes - std::min(disk_bytes, kFirstOffset + kBlockSize)) / extent_bytes) {}

  uint64_t bytes() const { return bytes_; }
  uint32_t count() const { return claimed_.size(); }
  uint32_t free_count() const { return free_.size() + last_resort_.size(); }

  uint64_t offset_of(ExtentId id) const { return kFirstOffset + std::to_underlying(id) * bytes_; }
  ExtentId at(uint64_t offset) const { return ExtentId((offset - kFirstOffset) / bytes_); }
  uint64_t room_after(uint64_t offset) const { return offset_of(at(offset)) + bytes_ - offset; }

  // During recovery. False if it was claimed already.
  bool claim(ExtentId id) {
    const bool was_claimed = claimed_.at(std::to_underlying(id));
    claimed_[std::to_underlying(id)] = true;
    return !was_claimed;
  }
  void unclaim_all() { claimed_.assign(count(), false); }
  void free_unclaimed(uint32_t first, uint32_t limit) {
    for (uint32_t i = first; i < count() && i - first < limit; ++i) {
      if (!claimed_[i]) give_back(ExtentId{i});
    }
  }

  // Takes the extent that has been free the longest, which spreads wear.
  std::optional<ExtentId> take() {
    std::deque<ExtentId>& from = free_.empty() ? last_resort_ : free_;
    if (from.empty()) return {};
    const ExtentId id = from.front();
    from.pop_front();
    return id;
  }
  // So many of the free extents stay free, and so unwritten, for as long as there is any other.
  void keep_for_last(uint32_t count) {
    for (; last_resort_.size() < count && !free_.empty(); free_.pop_back())
      last_resort_.push_back(free_.back());
  }
  const std::deque<ExtentId>& kept_for_last() const { return last_resort_; }
  void give_back(ExtentId id) { free_.push_back(id); }

 private:
  uint64_t bytes_;
  std::vector<bool> claimed_;
  std::deque<ExtentId> free_;
  std::deque<ExtentId> last_resort_;
};

}  // namespace tierswap
