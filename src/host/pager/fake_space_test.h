// A swap space in a map, whose operations a test can hold back, to force each race.
#pragma once

#include <map>
#include <mutex>
#include <set>

#include "host/swap/backend.h"
#include "io/signal.h"

namespace tierswap {

class FakeSpace final : public SwapSpace, DirectReader, BatchWriter, SwapCache, Backpressure {
 public:
  // While it is closed, the operations that pass through it wait.
  struct Gate {
    explicit Gate(Loop& loop) : opened(loop) {}
    Task<> pass(PageNo page) {
      held.insert(page);
      while (closed && page != exception) co_await opened.wait();
      held.erase(page);
    }
    void let_through(PageNo page) {
      exception = page;
      opened.notify();
    }
    void open() {
      closed = false;
      opened.notify();
    }

    std::atomic<bool> closed = false;
    std::optional<PageNo> exception;
    std::set<PageNo> held;
    Signal opened;
  };

  FakeSpace(Loop& loop, uint32_t pages) : reads(loop), writes(loop), frees(loop), loop_(loop) {
    vm.set_name("vm0");
    vm.set_id(7);
    vm.set_size_bytes(pages * kPageSize);
    vm.set_quota_bytes(pages * kPageSize);
  }

  const pb::VmSpec& spec() const override { return vm; }
  uint64_t used_pages() const override { return stored.size(); }

  // Reads the page before it waits, so that a held read returns old contents, as a slow one may.
  Task<Result<SwappedIn>> swap_in(PageNo page, Need) override {
    SwappedIn in = is_stored(page) ? stored[page] : SwappedIn();
    co_await reads.pass(page);
    if (lost.contains(page)) co_return fail(Code::lost);
    co_return in;
  }

  // While reads are held, every page is as if in the pool.
  PageCopy locate(PageNo page) override {
    const std::scoped_lock lock(mutex);
    if (reads.closed || lost.contains(page) || !is_stored(page)) return {.page = page};
    return {.page = page, .version = stored.at(page).version, .contents = stored.at(page).contents};
  }
  AwaitRecord ask_pool(const PageCopy&) override { return nullptr; }
  void consider_promoting(PageNo, const PackedPage&) override {}
  void read_here(std::span<PageCopy> copies, Callback meanwhile) override {
    meanwhile();
    if (on_direct_read) on_direct_read(copies);
  }
  void note_swap_in(PageNo, Need, Tier, Duration) override { ++direct_reads; }

  Task<Result<>> swap_out(PageNo page, PackedPage contents, Time deadline) override {
    return store(seal(page, std::move(contents), 0), deadline);
  }
  Task<Result<>> store(SealedPage sealed, Time deadline) {
    const PageNo page = sealed.page;
    if (slow.contains(page)) {
      unreachable_.insert(page);
      co_await loop_.sleep(deadline - loop_.now());
      co_return fail(Code::no_space);
    }
    co_await writes.pass(page);
    const std::scoped_lock lock(mutex);
    const auto is_at_quota = [&] {
      return !is_stored(page) && stored.size() * kPageSize >= vm.quota_bytes();
    };
    for (const PageNo cached : resident) {
      if (is_at_quota()) stored.erase(cached);
    }
    if (is_at_quota()) co_return fail(Code::over_quota);
    stored[page] = {sealed.version, std::move(sealed.contents)};
    ++written;
    co_return {};
  }

  SealedPage seal(PageNo page, PackedPage contents, uint32_t) override {
    return {.page = page, .version = Version{++last_version_}, .contents = std::move(contents)};
  }
  Task<Result<size_t>> swap_out(std::span<const SealedPage> pages, Time deadline) override {
    for (const SealedPage& one : pages) {
      if (slow.contains(one.page)) unreachable_.insert(one.page);
    }
    if (const auto rest = rest_left_at_.extract(pages[0].version))
      timeouts_of_rests.push_back(deadline - rest.mapped());
    if (write_time > Duration()) co_await loop_.sleep(write_time);
    const Result<> first = co_await store(pages[0], deadline);
    if (!first) co_return fail(first);
    if (pages.size() > 1) rest_left_at_[pages[1].version] = loop_.now();
    co_return 1;
  }

  Task<Result<>> free(PageRange pages, Time) override {
    co_await frees.pass(pages.first);
    const std::scoped_lock lock(mutex);
    stored.erase(stored.lower_bound(pages.first), stored.lower_bound(pages.end()));
    co_return {};
  }

  bool is_stored(PageNo page) const override { return stored.contains(page); }
  bool is_zero(PageNo page) const override { return !is_stored(page); }
  bool is_unreachable(PageNo page) const override { return unreachable_.contains(page); }
  bool is_readable(PageNo page) const override { return !is_unreachable(page); }
  bool is_in_pool(PageNo page) const override { return slow.contains(page); }
  bool is_out_of_space() const override { return false; }
  bool is_overloaded() const override { return overloaded; }

  void record_as_memory() override { vm.set_is_memory(true); }
  std::optional<uint32_t> holder_user() const override { return {}; }
  void record_holder_user(std::optional<uint32_t>) override {}
  bool has_surplus() const override { return false; }
  void note_guest_checks_versions() override {}
  bool accept_guest(GuestClaim noted) override {
    if (noted.guest == guest_) return true;
    if (stored.empty()) ++guest_;
    return stored.empty();
  }
  GuestClaim claim() const override { return {.guest = guest_}; }
  void note_resident(PageNo page, Need) override {
    ensure(resident.insert(page).second, "a page becomes resident once");
    const std::scoped_lock lock(mutex);
    if (drops_swap_cache_copies) stored.erase(page);
  }
  void note_evicting(PageNo page) override { ensure(resident.erase(page) == 1, "it was resident"); }
  void note_detached() override { resident.clear(); }
  Task<> await_detached() override { co_return; }
  Version version_of(PageNo page) const override {
    return is_stored(page) ? stored.at(page).version : Version::none;
  }
  void check_local_copies(std::span<PageCopy> copies) override {
    const std::scoped_lock lock(mutex);
    for (PageCopy& copy : copies) {
      if (version_of(copy.page) == copy.version) copy.contents = stored.at(copy.page).contents;
    }
  }
  Task<std::optional<PackedPage>> check_pool_copy(PageNo, Version) override {
    co_return std::nullopt;
  }
  bool swap_out_unchanged(PageNo page, Version version, const PackedPage&) override {
    return is_stored(page) && stored[page].version == version;
  }

  MemoryBackend backend() {
    return {
        *this,   *this,  *this,    *this,      *this,
        budget_, window, account_, *placement, {swap_out_latency_, prefetches, guest_wait_, stall}};
  }

  pb::VmSpec vm;
  std::unique_ptr<Policy> placement = make_policy("naive");
  std::mutex mutex;  // Held to change `stored` or `lost`, and by other threads to read them.
  std::map<PageNo, SwappedIn> stored;
  std::set<PageNo> resident;
  std::set<PageNo> lost;
  std::set<PageNo> slow;  // Unreachable, which shows only once a swap-out is waiting.
  bool drops_swap_cache_copies = false;
  bool overloaded = false;
  Duration write_time{};
  std::vector<Duration> timeouts_of_rests;  // Of batches, from when a part had been stored.
  uint64_t written = 0;
  uint64_t direct_reads = 0;
  PrefetchCounts prefetches;
  StallMeter stall;
  std::function<void(std::span<const PageCopy>)> on_direct_read;  // Set it before a guest attaches.
  EvictionWindow window{[] { return EvictionWindow::DriveTimes(); }, [] { return INT64_MAX; }};
  Gate reads;
  Gate writes;
  Gate frees;

 private:
  Loop& loop_;
  std::map<Version, Time> rest_left_at_;
  uint64_t guest_ = 1;
  std::atomic<uint64_t> last_version_ = 0;
  MemoryBudget budget_{loop_, Sharing::none};
  SwapThrottle throttle_{loop_};
  SwapThrottle::Account account_{throttle_, vm};
  Histogram swap_out_latency_;
  Duration guest_wait_{};
  std::set<PageNo> unreachable_;
};

}  // namespace tierswap
