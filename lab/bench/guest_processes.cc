#include "bench/guest_processes.h"

#include <fmt/format.h>
#include <sys/prctl.h>
#include <unistd.h>

namespace tierswap {
namespace {

constexpr uint64_t kMaxEventsEach = 16 << 20;
constexpr auto kShared = AnonymousMemory::Sharing::with_children;

int run_guest(const GuestSpec& guest, const Service& service, Recorder recorder) {
  prctl(PR_SET_NAME, ("guest " + guest.name()).c_str());
  const Contents contents(*guest.sample, guest.number);
  const auto ram = service.attach(guest, contents, recorder);
  if (!ram) {
    recorder.stop(ram.error());
    return 1;
  }
  Replayer(guest.replay, contents, **ram, recorder).run();
  return 0;
}

}  // namespace

GuestProcesses::GuestProcesses(const Scenario& scenario, const std::vector<GuestSpec>& guests)
    : scenario_(scenario),
      guests_(guests),
      events_each_(scenario.faults.empty() ? 0 : kMaxEventsEach),
      clock_(sizeof(RunClock), kShared),
      tallies_(guests.size() * sizeof(Tally), kShared),
      events_(guests.size() * events_each_ * sizeof(Event), kShared) {
  start_afresh();
}

Result<> GuestProcesses::store_in(const std::filesystem::path& folder) {
  std::error_code ignored;
  const bool fresh = std::filesystem::create_directories(folder, ignored);
  Result<> kept = clock_.become_file(folder / "clock");
  if (kept) kept = tallies_.become_file(folder / "tallies");
  if (kept) kept = events_.become_file(folder / "events");
  if (fresh) start_afresh();
  return kept;
}

void GuestProcesses::start_afresh() {
  std::construct_at(&clock(), scenario_.warmup, scenario_.duration);
  std::ranges::uninitialized_value_construct(tallies_.as<Tally>());
}

std::span<Event> GuestProcesses::room_for_events(const GuestSpec& guest) const {
  return events_.as<Event>().subspan(guest.index * events_each_, events_each_);
}

std::span<const Event> GuestProcesses::events(const GuestSpec& guest) const {
  return room_for_events(guest).first(std::min(events_each_, tally(guest).events));
}

Recorder GuestProcesses::recorder_of(const GuestSpec& guest) const {
  return {clock(), tallies_.as<Tally>()[guest.index], room_for_events(guest)};
}

Result<> GuestProcesses::fork(const GuestSpec& guest, const Service& service) {
  auto child = Child::fork([&] { return run_guest(guest, service, recorder_of(guest)); });
  if (!child) return fail(child);
  children_.push_back(std::move(*child));
  return {};
}

Result<> GuestProcesses::check_health() {
  for (size_t index = 0; index < children_.size(); ++index) {
    const auto exit_description = children_[index].exit_description();
    const Tally& guest_tally = tally(guests_[index]);
    const Tally::Phase phase = guest_tally.phase;
    if (!exit_description || phase == Tally::Phase::verified ||
        phase == Tally::Phase::stopped_at_lost_page) {
      continue;
    }
    return fail(Code::io,
                fmt::format("guest {} on host/{} {}", guests_[index].name(), guests_[index].host,
                            phase == Tally::Phase::failed
                                ? fmt::format("failed: {}", guest_tally.why_stopped.data())
                                : *exit_description));
  }
  return {};
}

void GuestProcesses::stop() {
  for (const Child& child : children_) child.kill();
  children_.clear();
  for (const GuestSpec& guest : guests_) {
    Recorder recorder = recorder_of(guest);
    const Time began = recorder.tally().access_began.exchange(kNever);
    if (began != kNever) recorder.count_open_wait(began);
  }
}

}  // namespace tierswap
