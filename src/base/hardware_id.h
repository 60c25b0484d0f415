#pragma once

#include <cstdint>
#include <utility>

namespace tierswap {

// What a machine's firmware says of it. It outlasts a reboot, and no copy of a disk has it. So it
// tells two machines from one image apart, which share their MachineId.
enum class HardwareId : uint64_t { unknown = 0 };

// Its low bits are a hash of the board, or zeros. The others are a Bloom filter of the network
// cards.
inline constexpr int kBoardBits = 24;
inline constexpr uint64_t kBoardMask = (uint64_t{1} << kBoardBits) - 1;

// What only one of them shows proves nothing: a guest may have had a card at the time.
constexpr bool are_different(HardwareId one, HardwareId other) {
  const uint64_t only_one = std::to_underlying(one) & ~std::to_underlying(other);
  const uint64_t only_other = std::to_underlying(other) & ~std::to_underlying(one);
  const uint64_t board = std::to_underlying(one) & kBoardMask;
  const uint64_t other_board = std::to_underlying(other) & kBoardMask;
  return (board != 0 && other_board != 0 && board != other_board) ||
         (only_one > kBoardMask && only_other > kBoardMask);
}

// Whether a machine in a new boot may be a clone of the one that had `last`, although nothing
// differs. See looks_like_its_clones() in daemon/hardware.h.
constexpr bool may_be_clone_of(HardwareId last, HardwareId own, bool looks_like_its_clones) {
  const bool have_nothing_in_common = (std::to_underlying(last) & std::to_underlying(own)) == 0;
  return looks_like_its_clones || (own != HardwareId::unknown && have_nothing_in_common);
}

}  // namespace tierswap
