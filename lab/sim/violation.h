// How a simulation ends when a promise is broken: at once, so that the log's last lines are the
// cause.
#pragma once

#include <spdlog/spdlog.h>

namespace tierswap::sim {

template <class... Args>
[[noreturn]] void violation(fmt::format_string<Args...> format, Args&&... args) {
  spdlog::critical(format, std::forward<Args>(args)...);
  std::abort();
}

}  // namespace tierswap::sim
