// How a simulation ends when a promise is broken: at once, so that the log's last lines are the
// cause.
#pragma once

#include <spdlog/spdlog.h>

namespace tierswap::sim {

// The verdict on a known bug: a write or a repair finds no room, although the tiers are under 85%
// full or the quota is backed. It fails a run as any other does, but `make test` expects it.
inline constexpr std::string_view kOutOfRoom = "out of room";

template <class... Args>
[[noreturn]] void violation(fmt::format_string<Args...> format, Args&&... args) {
  spdlog::critical(format, std::forward<Args>(args)...);
  std::abort();
}

}  // namespace tierswap::sim
