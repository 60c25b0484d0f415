// Bytes, sizes and time, as every layer speaks of them.
#pragma once

#include <chrono>
#include <cstdint>
#include <string>
#include <string_view>

namespace tierswap {

using namespace std::chrono_literals;

using Bytes = std::string;
using ByteView = std::string_view;

inline constexpr uint64_t kKiB = 1024;
inline constexpr uint64_t kMiB = 1024 * kKiB;
inline constexpr uint64_t kGiB = 1024 * kMiB;

// Time is monotonic and means nothing on another machine. No decision reads the wall clock.
using Duration = std::chrono::nanoseconds;
using Time = std::chrono::time_point<std::chrono::steady_clock, Duration>;
inline constexpr Time kNever = Time::max();

constexpr double seconds(Duration d) { return std::chrono::duration<double>(d).count(); }
constexpr Duration time_to_move(uint64_t bytes, uint64_t bytes_per_second) {
  return Duration(1s) * bytes / bytes_per_second;
}
constexpr uint64_t divide_up(uint64_t n, uint64_t unit) { return (n + unit - 1) / unit; }
constexpr uint64_t round_up(uint64_t n, uint64_t unit) { return divide_up(n, unit) * unit; }

}  // namespace tierswap
