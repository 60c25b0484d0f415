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

// The command line still has memory that was unplugged, and lacks what was plugged in. The mappings
// may include video memory. A size that is too large would count as idle, so the lesser one holds.
Result<> take_size(WatchedGuest& guest, const SampledRam::Reading& first) {
  guest.ram_bytes =
      std::max(std::min(guest.ram_bytes, first.mapped * kPageSize), first.represented * kPageSize);
  if (guest.ram_bytes > kMaxVmBytes) return fail(Code::invalid, "it is too large to be paged");
  guest.curve = TouchCurve(guest.ram_bytes / kPageSize);
  return {};
}

std::unexpected<Error> resized() {
  return fail(Code::conflict, "memory was plugged in or unplugged; watch it again");
}

// Returns the age that it has reached. `mapped` is that of the first reading of all, or else zero.
Result<Duration> watch_window(SampledRam& ram, WatchedGuest& guest, uint64_t& mapped,
                              Duration longest, const std::stop_token& stop) {
  Result<SampledRam::Reading> reading = ram.begin();
  if (!reading) return fail(reading);
  const Time began = Time::clock::now();
  if (mapped == 0) {
    mapped = reading->mapped;
    if (const Result<> sized = take_size(guest, *reading); !sized) return fail(sized);
  }
  if (reading->mapped != mapped) return resized();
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
      if (reading->mapped != mapped) return resized();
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

Result<> watch_windows(WatchedGuest& guest, Duration time, const std::stop_token& stop) {
  const auto ram = SampledRam::open(guest.pid, guest.device_blocks);
  if (!ram) return fail(ram);
  uint64_t mapped = 0;
  for (size_t turn = 0; !stop.stop_requested(); ++turn) {
    const Duration longest = std::min(kWindows.at(turn % kWindows.size()), time);
    const Time began = Time::clock::now();
    const Result<Duration> age = watch_window(**ram, guest, mapped, longest, stop);
    if (!age) return fail(age);
    // Each sample costs the guest faults, so one that is spoilt at once is not taken again at once.
    if ((time -= std::max(*age, kShortestLaterWindow)) < kShortestLaterWindow) break;
    sleep_until(began + kShortestLaterWindow, stop);
  }
  return {};
}

}  // namespace

void watch(WatchedGuest& guest, Duration time, const std::stop_token& stop) {
  const Time start = Time::clock::now();
  const Result<> whole = watch_windows(guest, time, stop);
  guest.watched = Time::clock::now() - start;
  guest.is_cut_short = !whole || stop.stop_requested();
  if (!whole) guest.obstacle = whole.error().message;
}

}  // namespace tierswap
