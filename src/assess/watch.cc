#include "assess/watch.h"

#include <algorithm>
#include <condition_variable>

#include "assess/window.h"
#include "base/limits.h"

namespace tierswap {
namespace {

// These repeat. A long window sees each moment of the guest's work only as old, so short ones
// follow.
constexpr std::array<Duration, 12> kWindows = {60min, 10min, 1min, 1min, 1min, 1min,
                                               1min,  1min,  1min, 1min, 1min, 1min};
// khugepaged acts every 10 s by default, and a reading after that says nothing of the guest.
constexpr Duration kLongestPause = 2500ms;
constexpr Duration kShortestLaterWindow = 15s;

// Returns false if it is asked to stop.
bool sleep_until(Time time, const std::stop_token& stop) {
  std::mutex mutex;
  std::unique_lock lock(mutex);
  std::condition_variable_any().wait_until(lock, stop, time, [] { return false; });
  return !stop.stop_requested();
}

// Returns the age that it has reached.
Result<Duration> watch_window(SampledRam& ram, WatchedGuest& guest, Duration longest,
                              const std::stop_token& stop) {
  Result<SampledRam::Reading> reading = ram.begin();
  if (!reading) return fail(reading);
  const Time began = Time::clock::now();
  if (guest.curve.touched_pages().empty()) {
    // Its command line does not have the memory that was plugged in since.
    const uint64_t bytes = std::max(guest.ram_bytes, reading->represented * kPageSize);
    if (bytes > kMaxVmBytes) return fail(Code::invalid, "it is too large to be paged");
    guest.curve = TouchCurve(bytes / kPageSize);
  }
  guest.resident_bytes = reading->resident * kPageSize;
  Result<Window> window = Window::begin(guest.curve.pages(), *reading);
  if (!window) return fail(window);
  double idle = guest.curve.pages();
  Duration age{};
  for (size_t step = 0; step < TouchCurve::kAges.size() && TouchCurve::kAges.at(step) <= longest;
       ++step) {
    while (age < TouchCurve::kAges.at(step)) {
      age = std::min(age + kLongestPause, TouchCurve::kAges.at(step));
      if (!sleep_until(began + age, stop)) return age;
      if (reading = ram.read(); !reading) return fail(reading);
      if (const Result<> trusted = window->note(*reading); !trusted) {
        guest.obstacle = trusted.error().message;
        return age;
      }
    }
    guest.curve.add(step, idle, window->idle_pages());
    idle = window->idle_pages();
  }
  return age;
}

}  // namespace

void watch(WatchedGuest& guest, Duration time, const std::stop_token& stop) {
  const auto ram = SampledRam::open(guest.pid);
  if (!ram) guest.obstacle = ram.error().message;
  for (size_t turn = 0; ram && !stop.stop_requested(); ++turn) {
    const Duration longest = std::min(kWindows.at(turn % kWindows.size()), time);
    const Time began = Time::clock::now();
    const Result<Duration> age = watch_window(**ram, guest, longest, stop);
    if (!age) guest.obstacle = age.error().message;
    // Each sample costs the guest faults, so one that is spoilt at once is not taken again at once.
    if (!age || (time -= std::max(*age, kShortestLaterWindow)) < kShortestLaterWindow) return;
    sleep_until(began + kShortestLaterWindow, stop);
  }
}

}  // namespace tierswap
