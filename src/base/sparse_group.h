// 64 slots that take memory only while they hold a value. A bitmap says which do, and their values
// lie packed in slot order, so a lookup counts the bits below its slot and reads one cache line.
//
// Adding or removing a value makes a new group. So an owner whose group other threads read can
// allocate and copy first, and hold its lock only for a swap. But where the allocator's rounding
// has left room, which is two times in three, a value can be added in place.
#pragma once

#include <algorithm>
#include <array>
#include <bit>
#include <cstdlib>
#include <memory>
#include <span>

#include "base/result.h"
#include "base/units.h"

namespace tierswap {

inline constexpr uint32_t kGroupSlots = 64;

template <class T>
  requires std::is_trivially_copyable_v<T>
class SparseGroup {
 public:
  SparseGroup() = default;
  // Takes the slots that `used` names.
  SparseGroup(uint64_t used, const std::array<T, kGroupSlots>& slots) : SparseGroup(used) {
    for (T* value = values_.get(); used != 0; used &= used - 1)
      *value++ = slots[std::countr_zero(used)];
  }
  std::array<T, kGroupSlots> unpacked() const {
    std::array<T, kGroupSlots> slots{};
    const T* value = values_.get();
    for (uint64_t left = used_; left != 0; left &= left - 1)
      slots[std::countr_zero(left)] = *value++;
    return slots;
  }

  uint64_t used() const { return used_; }
  uint32_t size() const { return std::popcount(used_); }
  std::span<const T> values() const { return {values_.get(), size()}; }
  // Null for an empty slot.
  T* find(uint32_t slot) const { return used_ >> slot & 1 ? &values_[rank(slot)] : nullptr; }

  // The slot must be empty.
  SparseGroup with(uint32_t slot, const T& value) const {
    SparseGroup grown(used_ | uint64_t{1} << slot);
    T* place = std::copy_n(values_.get(), rank(slot), grown.values_.get());
    *place = value;
    std::copy(values_.get() + rank(slot), values_.get() + size(), place + 1);
    return grown;
  }
  bool has_room() const { return (size() + 1) * sizeof(T) <= allocated_bytes(); }
  // The slot must be empty, and there must be room.
  void insert(uint32_t slot, const T& value) {
    T* place = values_.get() + rank(slot);
    std::copy_backward(place, values_.get() + size(), values_.get() + size() + 1);
    *place = value;
    used_ |= uint64_t{1} << slot;
  }
  // The slot must be used.
  SparseGroup without(uint32_t slot) const {
    SparseGroup shrunk(used_ & ~(uint64_t{1} << slot));
    T* place = std::copy_n(values_.get(), rank(slot), shrunk.values_.get());
    std::copy(values_.get() + rank(slot) + 1, values_.get() + size(), place);
    return shrunk;
  }

  // With the allocator's rounding, which has four size classes for each doubling.
  uint64_t allocated_bytes() const {
    const uint64_t bytes = size() * sizeof(T);
    return round_up(bytes, std::max<uint64_t>(std::bit_floor(bytes) / 4, 16));
  }
  // The most that this can add up to, for so many values in so many groups.
  static uint64_t max_allocated_bytes(uint64_t values, uint64_t groups) {
    return std::min(values * std::max<uint64_t>(sizeof(T) * 5 / 4, 16),
                    groups * kGroupSlots * sizeof(T));
  }

 private:
  struct Free {
    void operator()(T* values) const { std::free(values); }
  };

  explicit SparseGroup(uint64_t used) : used_(used) {
    if (used == 0) return;
    values_.reset(static_cast<T*>(std::malloc(allocated_bytes())));
    ensure(values_ != nullptr, "there is memory");
  }

  uint32_t rank(uint32_t slot) const { return std::popcount(used_ & ((uint64_t{1} << slot) - 1)); }

  uint64_t used_ = 0;
  std::unique_ptr<T[], Free> values_;
};

}  // namespace tierswap
