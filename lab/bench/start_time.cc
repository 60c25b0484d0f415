#include "bench/start_time.h"

#include <fmt/format.h>

#include <thread>

#include "bench/service.h"
#include "replay/run_clock.h"

namespace tierswap {

constexpr Duration kMaxLateness = 500ms;
constexpr Duration kCueInterval = 10ms;

Time on_own_clock(uint64_t unix_time) {
  const std::chrono::sys_seconds then{std::chrono::seconds(unix_time)};
  return real_now() + (then - std::chrono::system_clock::now());
}

Result<> sleep_until_start(Time start, const std::filesystem::path& cue, const std::string& part,
                           const std::function<bool(const std::string&)>& progress) {
  if (const Duration late = real_now() - start; cue.empty() && late > kMaxLateness) {
    return fail(Code::invalid,
                fmt::format("{} was ready {:.1f} s after the start; start later, or use --cue",
                            part, seconds(late)));
  }
  for (std::error_code unseen; !cue.empty() && !std::filesystem::exists(cue, unseen);) {
    if (!progress("ready, and waiting for " + cue.string())) return interrupted();
    std::this_thread::sleep_for(kCueInterval);
  }
  while (real_now() < start) {
    if (!progress("waiting for the start")) return interrupted();
    std::this_thread::sleep_until(std::min(start, real_now() + 100ms));
  }
  return {};
}

}  // namespace tierswap
