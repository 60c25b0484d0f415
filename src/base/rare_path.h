// Counts the paths that only races and faults reach. Every name is known before main() starts, so
// the simulator can tell which ones it never reached.
#pragma once

#include <algorithm>
#include <atomic>
#include <cstdint>
#include <map>
#include <string_view>

namespace tierswap {

inline std::map<std::string_view, std::atomic<uint64_t>>& rare_paths() {
  static std::map<std::string_view, std::atomic<uint64_t>> counts;
  return counts;
}

template <size_t N>
struct PathName {
  constexpr PathName(const char (&name)[N]) { std::copy_n(name, N, text); }
  char text[N]{};
};

template <PathName name>
inline std::atomic<uint64_t>& rare_path_count = rare_paths()[name.text];

template <PathName name>
void rare_path() {
  rare_path_count<name>.fetch_add(1, std::memory_order_relaxed);
}

}  // namespace tierswap
