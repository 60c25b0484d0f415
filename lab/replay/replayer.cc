#include "replay/replayer.h"

#include <algorithm>
#include <numeric>
#include <thread>

#include "replay/trace_variants.h"

namespace tierswap {
namespace {

// No page fault is quicker, so anything under this is not worth asking about.
constexpr Duration kQuickestWait = 700ns;
// A sleep's overshoot is made up for. A longer delay is not: the guest does not hurry.
constexpr Duration kMaxLag = 5ms;
constexpr uint32_t kMaxPagesInFree = 65536;
constexpr uint32_t kPagesVerifiedPerFree = 256;

// A store must fault as a store. Checking the page first would turn it into a read fault.
void touch(char* bytes, Op op) {
  volatile char* first = bytes;
  if (op == Op::write) {
    *first = __atomic_exchange_n(first, 0, __ATOMIC_RELAXED);
  } else {
    [[maybe_unused]] const char loaded = *first;
  }
}

// The frees of consecutive pages at one instant are one munmap.
PageRange freed_together(std::span<const Access> accesses) {
  PageRange pages{accesses[0].page, 1};
  while (pages.count < std::min<size_t>(accesses.size(), kMaxPagesInFree) &&
         accesses[pages.count] == Access{accesses[0].time, pages.end(), Op::free}) {
    ++pages.count;
  }
  return pages;
}

}  // namespace

double Replay::speed_at(Duration scenario_time) const {
  const bool is_busy =
      turns.length > 0s && scenario_time / turns.length % turns.guests == turns.place;
  return is_busy ? turns.busy_speed : speed;
}

std::vector<PageNo> Replay::warming_order() const {
  if (!warm) return shuffled_pages({pages - old_pages, old_pages}, old_pages);
  if (warm_by_recency) return pages_by_recency(*trace, pages, enter_at, loop);
  std::vector<PageNo> order(pages);
  std::iota(order.begin(), order.end(), 0);
  return order;
}

void Replay::await_start(const RunClock& clock) const {
  const bool early = start < clock.warmup() || delays_warmup(clock.warmup());
  clock.await(early ? RunClock::Stage::warming_up : RunClock::Stage::measuring);
  const Time origin = early ? clock.origin() : clock.measured_from() - clock.warmup();
  std::this_thread::sleep_until(std::min(origin + start, clock.end()));
}

Replayer::Replayer(const Replay& replay, const Contents& contents, Ram& ram, Recorder& recorder)
    : replay_(replay),
      contents_(contents),
      ram_(ram),
      recorder_(recorder),
      clock_(recorder.clock()),
      tally_(recorder.tally()),
      expected_(replay.pages, kZeros) {
  tally_.unverified_pages = replay.pages;
}

void Replayer::run() {
  tally_.phase = Tally::Phase::ready;
  replay_.await_start(clock_);
  tally_.started = real_now();
  ram_.waited();  // Forgets the faults of setting up.
  warm();
  tally_.phase = Tally::Phase::warmed;
  if (replay_.old_pages > 0) clock_.await(RunClock::Stage::measuring);
  play();
  idle_until(kNever);
  clock_.await(RunClock::Stage::verifying);
  verify();
  tally_.phase = Tally::Phase::verified;
}

void Replayer::warm() {
  for (const PageNo page : replay_.warming_order()) {
    if (!idle_until(Time{})) return;
    access(page, Op::write);
  }
}

void Replayer::play() {
  const std::span<const Access> all = replay_.trace->accesses;
  Duration position = replay_.enter_at;
  std::span rest(std::ranges::lower_bound(all, position, {}, &Access::time), all.end());
  due_ = real_now();
  while (!rest.empty()) {
    if (!await_turn(rest[0].time - position)) return;
    position = rest[0].time;
    rest = perform(rest);
    if (rest.empty() && replay_.loop) {
      rest = all;
      position = {};
    }
  }
  tally_.trace_ended = real_now();
}

// Returns those that are left.
std::span<const Access> Replayer::perform(std::span<const Access> accesses) {
  if (accesses[0].op != Op::free) {
    access(accesses[0].page, accesses[0].op);
    return accesses.subspan(1);
  }
  const PageRange pages = freed_together(accesses);
  free(pages);
  return accesses.subspan(pages.count);
}

bool Replayer::await_turn(Duration trace_step) {
  if (trace_step == 0s || replay_.speed == 0) return idle_until(Time{});
  const double speed = replay_.speed_at(clock_.scenario_time(due_));
  const auto step = std::chrono::round<Duration>(trace_step / speed);
  due_ = std::max(due_ + step, real_now() - kMaxLag);
  tally_.trace_replayed += clock_.measured(due_ - step, due_);
  return idle_until(due_);
}

// False if the run ends first.
bool Replayer::idle_until(Time until) {
  for (Time now = real_now(); now < clock_.end(); now = real_now()) {
    ram_.idle_until(now, std::min(until, clock_.end()));
    if (now >= until) return true;
  }
  return false;
}

// Freeing what has been checked makes room for the rest, so that nothing more is swapped out.
void Replayer::verify() {
  for (PageNo first = 0; first < replay_.pages; first += kPagesVerifiedPerFree) {
    const PageRange pages{first, std::min(kPagesVerifiedPerFree, replay_.pages - first)};
    for (PageNo page = first; page < pages.end(); ++page) {
      ram_.idle_until(real_now(), Time{});
      access(page, Op::read);
      --tally_.unverified_pages;
    }
    free(pages);
  }
}

// Returns whether the action waited.
template <class Action>
bool Replayer::timed(Action action) {
  const Time began = real_now();
  tally_.access_began.store(began, std::memory_order_relaxed);
  action();
  const Time ended = real_now();
  tally_.access_began.store(kNever, std::memory_order_relaxed);
  if (ended - began < kQuickestWait || !ram_.waited()) return false;
  recorder_.count_wait(ram_.explain_wait(began, ended), ended);
  due_ += ended - began;
  return true;
}

// The first touch is timed by itself, to keep the work of checking and filling out of a wait. That
// work is timed too, because the page can be taken away in the middle of it.
void Replayer::access(PageNo page, Op op) {
  Ram::Page opened;
  const bool waited = timed([&] {
    opened = ram_.open(page, op);
    touch(opened.bytes, op);
  });

  const bool writes = op == Op::write || opened.lost;
  if (writes) last_write_no_ = last_write_no_ % (kGarbage - 1) + 1;
  WriteNo found = kGarbage;
  timed([&] {
    found = contents_.identify(page, opened.bytes);
    if (!writes) return;
    contents_.fill(page, last_write_no_, opened.bytes);
    ram_.write_back(page);
  });

  if (opened.lost) {
    ++tally_.lost;
  } else {
    check(page, found, waited);
  }
  // Going on from what was found counts a wrong page once.
  expected_[page] = writes ? last_write_no_ : found;
  tally_.accesses.store(tally_.accesses + 1, std::memory_order_relaxed);
}

void Replayer::check(PageNo page, WriteNo found, bool waited) {
  const bool wrong = found != expected_[page];
  if (wrong) ++tally_.wrong;
  if (!ram_.records_traffic() && recorder_.keeps_events() &&
      (wrong || (waited && found != kZeros))) {
    recorder_.note(Event::Kind::acknowledged, {page, 1}, expected_[page]);
    recorder_.note(Event::Kind::returned, {page, 1}, found);
  }
}

void Replayer::free(PageRange pages) {
  timed([&] { ram_.free(pages); });
  std::fill_n(&expected_[pages.first], pages.count, kZeros);
}

}  // namespace tierswap
