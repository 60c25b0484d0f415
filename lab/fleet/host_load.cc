#include "fleet/host_load.h"

#include <numeric>

#include "host/config/host_config.h"
#include "host/swap/tuning.h"
#include "io/gather.h"

namespace tierswap {
namespace {

constexpr uint32_t kLocalWritesPerPoolChange = 9;
// A pager evicts 32 to 64 pages at a time, and so about this many pool pages. A swap disk's writes
// come one by one.
constexpr uint32_t kPoolPagesPerEviction = 5;
constexpr uint32_t kStormBatchPages = 64;
constexpr uint32_t kStormQueuePages = tuning::kMaxEvictionWindowPages;  // Beyond it, guests wait.
constexpr uint32_t kStormFreePages = 1024;

constexpr int kMaxPicks = 1000;
constexpr Duration kBlockedPollInterval = 5ms;
constexpr uint32_t kCheckedPagesOfRange = 16;  // Of each VM, at the end.

bool any_is_busy(const CheckedVm& vm, const std::vector<PageNo>& pages) {
  return std::ranges::any_of(pages, [&](PageNo page) { return vm.is_busy(page); });
}

}  // namespace

HostLoad::HostLoad(Loop& loop, std::deque<CheckedVm>& vms, const HostShape& shape,
                   const FleetOptions& options, const RunClock& clock, GeneratorFigures& figures)
    : loop_(loop),
      vms_(vms),
      shape_(shape),
      options_(options),
      clock_(clock),
      figures_(figures),
      random_(loop.random()),
      rings_(vms.size(), {.written = shape.storm.count / 2}) {}

// The VMs take turns, so that each has pages in the pool.
Task<> HostLoad::fill() {
  for (const PageRange range : {shape_.cold, {shape_.storm.first, shape_.storm.count / 2}}) {
    for (PageNo first = range.first; first < range.end(); first += kStormBatchPages) {
      std::vector<PageNo> pages(std::min(kStormBatchPages, range.end() - first));
      std::iota(pages.begin(), pages.end(), first);
      for (CheckedVm& vm : vms_) figures_.progress += co_await vm.write(pages, kNever);
    }
  }
}

Task<> HostLoad::run() {
  const bool has_disks = options_.has_swap_disks;
  std::vector<Task<Done>> streams;
  streams.push_back(offer({Work::pool_read, options_.rate, 1}));
  streams.push_back(
      offer({Work::pool_change, options_.rate, has_disks ? 1 : kPoolPagesPerEviction}));
  // A memory guest's other swap-outs send the pool nothing.
  if (has_disks)
    streams.push_back(offer({Work::local_write, kLocalWritesPerPoolChange * options_.rate, 1}));
  if (shape_.storm.count > 0) {
    streams.push_back(
        offer({Work::storm_write, options_.storm_rate, kStormBatchPages, kStormQueuePages}));
  }
  co_await gather(std::move(streams));
  while (in_flight_.size() > 0) co_await loop_.sleep(kBlockedPollInterval);
}

Task<Done> HostLoad::offer(Stream stream) {
  while (stream.work == Work::storm_write && clock_.measured_from() == kNever)
    co_await loop_.sleep(kBlockedPollInterval);
  std::exponential_distribution gap(static_cast<double>(stream.pages_a_second) / stream.batch);
  const auto next = [&](Time last) {
    return last + std::chrono::round<Duration>(std::chrono::duration<double>(gap(random_)));
  };
  Time woke;
  for (Time due = next(loop_.now()); due < clock_.end(); due = next(due)) {
    if (due > loop_.now()) {
      co_await loop_.sleep(due - loop_.now());
      woke = loop_.now();
      if (clock_.measures(due)) figures_.lag.record(woke - due);
    }
    if (SecondFigures* second = figures_.second_of(clock_, due)) {
      figures_.work[std::to_underlying(stream.work)].offered += stream.batch;
      second->offered += stream.batch;
    }
    for (uint32_t left = stream.batch; left > 0 && loop_.now() < due + kFleetDeadline;) {
      const bool has_room = stream.pages_in_flight < stream.max_pages_in_flight;
      const uint32_t started = has_room ? start(stream, {due, std::max(due, woke)}, left) : 0;
      if (started == 0) co_await loop_.sleep(kBlockedPollInterval);
      left -= started;
    }
  }
  while (stream.pages_in_flight > 0) co_await loop_.sleep(kBlockedPollInterval);
  co_return {};
}

// The busiest tenth of the VMs is drawn 46% of the time, and so is that of a VM's pages.
std::optional<HostLoad::Target> HostLoad::pick(Work work, CheckedVm* within) {
  const auto skewed = [this](size_t count) {
    const double even = static_cast<uint32_t>(random_()) * 0x1p-32;
    return static_cast<uint32_t>(even * even * even * static_cast<double>(count));
  };
  const bool is_local = work == Work::local_write;
  const PageRange range = is_local ? shape_.hot : shape_.cold;
  for (int picks = 0; picks < kMaxPicks; ++picks) {
    CheckedVm& vm = within ? *within : vms_[skewed(vms_.size())];
    const PageNo page = range.first + skewed(range.count);
    if (!vm.is_busy(page) && (is_local || vm.is_in_pool(page))) return Target{&vm, page};
  }
  return std::nullopt;
}

uint32_t HostLoad::start(Stream& stream, Arrival arrival, uint32_t most) {
  if (stream.work == Work::storm_write) return start_storm(stream, arrival, most);
  const std::optional<Target> first = pick(stream.work, nullptr);
  if (!first) return 0;
  std::vector pages{first->page};
  for (uint32_t more = 1; more < most; ++more) {
    const std::optional<Target> next = pick(stream.work, first->vm);
    if (next && std::ranges::count(pages, next->page) == 0) pages.push_back(next->page);
  }
  in_flight_.spawn(track(stream, arrival, pages.size(),
                         stream.work == Work::pool_read
                             ? first->vm->read(first->page)
                             : first->vm->write(pages, write_deadline())));
  return pages.size();
}

// The oldest pages are freed as new ones come. Otherwise no disk of one machine would hold a storm.
uint32_t HostLoad::start_storm(Stream& stream, Arrival arrival, uint32_t most) {
  const size_t chosen = random_() % vms_.size();
  CheckedVm& vm = vms_[chosen];
  Ring& ring = rings_[chosen];
  const PageRange all = shape_.storm;
  const uint32_t oldest = ring.freed % all.count;
  const PageRange old{all.first + oldest,
                      std::min({kStormFreePages, all.count / 4, all.count - oldest})};
  if (ring.written - ring.freed >= all.count / 2 + old.count &&
      !any_is_busy(vm, storm_pages(ring.freed, old.count))) {
    ring.freed += old.count;
    in_flight_.spawn(vm.free(old));
  }
  std::vector<PageNo> pages = storm_pages(ring.written, most);
  if (ring.written + most - ring.freed > all.count || any_is_busy(vm, pages)) return 0;
  ring.written += most;
  in_flight_.spawn(track(stream, arrival, most, vm.write(std::move(pages), write_deadline())));
  return most;
}

std::vector<PageNo> HostLoad::storm_pages(uint32_t from, uint32_t count) const {
  std::vector<PageNo> pages(count);
  for (PageNo& page : pages) page = shape_.storm.first + from++ % shape_.storm.count;
  return pages;
}

Time HostLoad::write_deadline() const { return loop_.now() + HostConfig().write_timeout_s * 1s; }

Task<> HostLoad::track(Stream& stream, Arrival arrival, uint32_t pages, Task<uint32_t> work) {
  stream.pages_in_flight += pages;
  const uint32_t finished = co_await work;
  stream.pages_in_flight -= pages;
  ++figures_.progress;
  const Time now = loop_.now();
  WorkFigures& figures = figures_.work[std::to_underlying(stream.work)];
  if (clock_.measures(now)) figures.finished += finished;
  SecondFigures* second = figures_.second_of(clock_, arrival.due);
  if (!second) co_return;
  if (now <= arrival.due + kFleetDeadline) {
    figures.done += finished;
    second->done += finished;
  }
  figures.latency.record(now - arrival.seen);
  Duration& longest = stream.work == Work::pool_read ? second->longest_read : second->longest_write;
  longest = std::max(longest, now - arrival.seen);
}

Task<> HostLoad::check_sample() {
  for (CheckedVm& vm : vms_) {
    for (const PageRange range : {shape_.cold, shape_.hot, shape_.storm}) {
      for (uint32_t count = 0; count < std::min(kCheckedPagesOfRange, range.count); ++count) {
        co_await vm.read(range.first + random_() % range.count);
        ++figures_.progress;
      }
    }
  }
}

}  // namespace tierswap
