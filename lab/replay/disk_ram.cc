#include "replay/disk_ram.h"

#include <cstring>
#include <optional>
#include "base/trial.h"

namespace tierswap {
namespace {

constexpr size_t kMaxChangesUnderWay = 32;
constexpr size_t kMaxFramesAhead = 64;
constexpr Duration kBusyPollInterval = 50us;

void log_wait(Recorder& recorder, int64_t from, int tier) {
  static FILE* log = std::getenv("TRIAL_LOG") ? fopen((std::getenv("TRIAL_LOG") + ("/" + std::to_string(getpid()))).c_str(), "w") : nullptr;
  if (!log || !recorder.clock().measures(real_now())) return;
  int64_t row[2 + trial::kMarks] = {from, trial::now(), from};
  row[2 + trial::design] = trial::bits_at(from);
  row[2 + trial::tier] = tier;
  fwrite(row, sizeof row, 1, log);
}

using Kind = NbdClient::Request::Kind;

}  // namespace

DiskRam::DiskRam(const Options& options, const Contents& contents, Recorder& recorder)
    : recorder_(recorder),
      keeps_clean_slots_(options.quota_bytes >= options.bytes),
      memory_(options.resident_bytes, AnonymousMemory::Sharing::none),
      present_(memory_.bytes()),
      frames_(options.resident_bytes / kPageSize),
      pages_(options.bytes / kPageSize),
      disk_(options.uri, contents, recorder) {
  for (size_t index = 0; index < frames_.size(); ++index) {
    frames_[index].bytes = &memory_.bytes()[index * kPageSize];
    free_.push_back(frames_[index]);
  }
}

Ram::Page DiskRam::open(PageNo page, Op op) {
  PageState& state = pages_[page];
  const bool lost = state.frame == nullptr && !swap_in(page);
  if (state.frame->is_linked()) by_age_.erase(by_age_.iterator_to(*state.frame));
  by_age_.push_back(*state.frame);

  if (op == Op::write || lost) {
    if (state.being_written) wait_until(WaitCause::eviction, [&] { return !state.being_written; });
    state.needs_write = state.stored_to = true;
  }
  return {.bytes = state.frame->bytes, .lost = lost};
}

void DiskRam::wait_until(WaitCause cause, const std::function<bool()>& ready) {
  while (!ready()) {
    if (steps_.empty() || steps_.back().cause != cause) steps_.push_back({cause, real_now()});
    disk_.poll(kNever);
  }
}

bool DiskRam::swap_in(PageNo page) {
  wait_until(WaitCause::frame, [&] {
    if (free_.empty()) reclaim();
    return !free_.empty();
  });
  PageState& state = pages_[page];
  state.frame = &free_.front();
  state.frame->page = page;
  free_.pop_front();
  if (!state.has_slot) {
    std::memset(state.frame->bytes, 0, kPageSize);
    return true;
  }

  std::optional<bool> read;
  const int64_t from = trial::now();
  disk_.submit({Kind::read, {page, 1}, state.frame->bytes, [&](bool ok) { read = ok; }});
  wait_until(WaitCause::swap_in, [&] { return read.has_value(); });
  log_wait(recorder_, from, 4);
  if (!keeps_clean_slots_) {
    trim({page, 1});
    state.needs_write = true;
  }
  return read == true;
}

void DiskRam::reclaim() {
  const size_t ahead = std::clamp<size_t>(frames_.size() / 32, 1, kMaxFramesAhead);
  while (by_age_.size() > frames_.size() - ahead) {
    const PageNo page = by_age_.front().page;
    PageState& state = pages_[page];
    if (state.needs_write && (state.trims > 0 || disk_.outstanding() >= kMaxChangesUnderWay))
      return;
    by_age_.pop_front();
    if (state.needs_write) write_out(page);
    if (!state.being_written) release_frame(state);
  }
}

void DiskRam::write_out(PageNo page) {
  PageState& state = pages_[page];
  state.needs_write = false;
  state.has_slot = state.being_written = true;
  const auto done = [this, &state, chosen = real_now()](bool /*ok*/) {
    recorder_.count_swap_out(chosen);
    if (std::exchange(state.stored_to, false)) recorder_.count_dirty_pages(1);
    state.being_written = false;
    const bool wanted_again = state.frame->is_linked();
    if (!wanted_again) release_frame(state);
  };
  const int64_t from = trial::now();
  disk_.submit({Kind::write, {page, 1}, state.frame->bytes, done});
  log_wait(recorder_, from, 5);
}

void DiskRam::release_frame(PageState& state) {
  if (state.frame->is_linked()) by_age_.erase(by_age_.iterator_to(*state.frame));
  free_.push_front(*std::exchange(state.frame, nullptr));
}

void DiskRam::free(PageRange pages) {
  PageRange slots;
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    PageState& state = pages_[page];
    if (state.being_written) wait_until(WaitCause::eviction, [&] { return !state.being_written; });
    if (state.frame != nullptr) release_frame(state);
    state.needs_write = state.stored_to = false;
    if (!state.has_slot) continue;
    if (slots.count == 0) slots.first = page;
    slots.count = page + 1 - slots.first;
  }
  if (slots.count > 0) trim(slots);
}

void DiskRam::trim(PageRange pages) {
  wait_until(WaitCause::free, [&] { return disk_.outstanding() < kMaxChangesUnderWay; });
  const std::span states = std::span(pages_).subspan(pages.first, pages.count);
  for (PageState& state : states) {
    state.has_slot = false;
    ++state.trims;
  }
  disk_.submit({Kind::trim, pages, nullptr, [states](bool /*ok*/) {
                  for (PageState& state : states) --state.trims;
                }});
}

bool DiskRam::waited() { return !steps_.empty() || faults_.since_last_call().any(); }

// With no step, the fault was the first on one of its own frames.
WaitSteps DiskRam::explain_wait(Time from, Time /*until*/) {
  if (steps_.empty()) return {{WaitCause::first_touch, from}};
  steps_[0].began = from;
  return std::exchange(steps_, {});
}

void DiskRam::idle_until(Time now, Time until) {
  if (now >= next_scan_) {
    recorder_.count_resident(present_.refresh());
    next_scan_ = now + kResidencyScanInterval;
  }
  reclaim();
  if (until > now || (disk_.outstanding() > 0 && now >= next_poll_)) {
    disk_.poll(std::min(until, next_scan_));
    next_poll_ = now + kBusyPollInterval;
  }
}

}  // namespace tierswap
