// A host goes from one copy of its disk to another at random, while its paged guest lives on. The
// guest must keep every page that the pool or the new disk has, and never get a wrong one.
//
// `--gtest_shuffle --gtest_repeat=N` plays other seeds.
#include "sim/run/test_paged_guest.h"

namespace tierswap::sim {
namespace {

constexpr int kSeeds = 24;
constexpr int kSteps = 16;

class ShuffledDisks : public PageVersions, public testing::WithParamInterface<int> {
 protected:
  struct Copy {
    Image image;
    std::set<Version> local;
  };

  // While the guest stays away, its contenders may take the whole disk from its neighbours.
  ShuffledDisks() : PageVersions(/*pool_nvm_bytes=*/24 * kMiB) {
    host.allowed_failures.may_refuse = [] { return true; };
  }

  bool is_kept(PageNo page) {
    return !memory_->is_saved(page) ||
           backend().cache.version_of(page) == memory_->noted_version(page);
  }
  void ensure_attached() {
    if (!pager_) attach();
    world.run_for(1s);
  }
  void tell(std::string_view step) { story_ += fmt::format(", {}", step); }

  // A page that is lost would stop the guest, so it frees that first.
  void work() {
    tell("work");
    ensure_attached();
    const bool writes = dice_.chance(0.8);
    const PageNo first = dice_.below(kPages);
    const uint32_t count = dice_.spread(kResidentPages / 2, kPages);
    if (dice_.chance(0.3)) world.run(memory_->free({0, kPages}));
    for (PageNo at = first; at < first + count; ++at) {
      const PageNo page = at % kPages;
      if (!is_kept(page)) world.run(memory_->free({page, 1}));
      if (!memory_->is_saved(page) && !memory_->is_present(page)) contents_[page] = kZeros;
      writes ? write(page) : void(world.run(memory_->access(page, {})));
    }
  }
  void replace_guest() {
    tell("a new guest");
    pager_.reset();
    memory_ = new_memory();
    work();
  }
  void push_pages_to_the_pool() {
    tell("a neighbour");
    cluster.order_vm(host, 400, Activity::fill, fmt::format("neighbour {}", host.tenants.size()));
    world.run_for(3s);
  }
  std::set<Version> local_versions() {
    std::set<Version> local;
    for (PageNo page = 0; page < kPages; ++page) {
      if (location_of(page).is_local()) local.insert(backend().cache.version_of(page));
    }
    return local;
  }
  // The disk may have a commit that the index has yet to apply.
  Copy copy_disk() {
    Copy copy{host.computer().disk.durable(), {}};
    const std::set<Version> before = local_versions();
    world.run_for(5ms);
    std::ranges::set_intersection(before, local_versions(),
                                  std::inserter(copy.local, copy.local.end()));
    return copy;
  }

  // Returns false if the host waits for an order, as for a disk that is too full to recover on.
  bool swap_disk() {
    world.run_for(dice_.one_of({2s, 7s}));
    const size_t number = dice_.below(copies_.size());
    tell(fmt::format("copy {} goes out and {} in", copies_.size(), number));
    surviving_.clear();
    for (PageNo page = 0; page < kPages; ++page) {
      const bool is_on_copy = copies_[number].local.contains(memory_->noted_version(page));
      if (memory_->is_saved(page) && (is_on_copy || (is_kept(page) && location_of(page).in_pool())))
        surviving_.push_back(page);
    }
    copies_.push_back(copy_disk());
    host.disk_was_swapped = true;
    start_on(copies_[number].image);
    if (dice_.chance(0.25)) {
      tell("a kill");
      world.run_for(dice_.spread(1ms, 500ms));
      host.kill();
      host.start();
    }
    if (world.run_until([this] { return host.serving(); }, 45s)) return true;
    EXPECT_TRUE(host.waiting_for().starts_with("an operator")) << host.waiting_for() << story_;
    return false;
  }
  void expect_surviving_pages() {
    if (dice_.chance(0.3)) push_pages_to_the_pool();
    if (dice_.chance(0.2)) restart();
    if (dice_.chance(0.3)) return tell("the guest stays away");
    ensure_attached();
    for (const PageNo page : surviving_)
      ASSERT_TRUE(is_kept(page)) << "lost data: page " << page << " after " << story_;
  }

  const int seed_ =
      GetParam() +
      (GTEST_FLAG_GET(shuffle) ? kSeeds * testing::UnitTest::GetInstance()->random_seed() : 0);
  Random dice_{static_cast<uint64_t>(seed_)};
  std::string story_ = fmt::format("seed {}", seed_);
  std::vector<Copy> copies_{Copy{}, copy_disk()};
  std::vector<PageNo> surviving_;
};

TEST_P(ShuffledDisks, CostAGuestNoPageThatSurvives) {
  for (int step = 0; step < kSteps && !HasFailure(); ++step) {
    const uint64_t roll = dice_.below(20);
    if (roll < 7) {
      work();
    } else if (roll < 8) {
      replace_guest();
    } else if (roll < 11) {
      tell("a restart");
      restart();
    } else if (roll < 14) {
      tell(fmt::format("copy {}", copies_.size()));
      copies_.push_back(copy_disk());
    } else {
      if (!swap_disk()) return RecordProperty("ends_in_a_wait", host.waiting_for());
      expect_surviving_pages();
    }
  }
  ensure_attached();
  const auto kept = std::ranges::count_if(std::views::iota(PageNo{0}, kPages), [this](PageNo page) {
    return memory_->is_saved(page) && is_kept(page);
  });
  const Reads reads = read_absent_pages();
  EXPECT_EQ(reads.wrong, 0) << reads.text() << story_;
  EXPECT_EQ(reads.right, kept) << reads.text() << story_;
}

INSTANTIATE_TEST_SUITE_P(Seed, ShuffledDisks, testing::Range(0, kSeeds));
INSTANTIATE_TEST_SUITE_P(N1971, ShuffledDisks, testing::Values(2505, 4865, 4929, 4954));

}  // namespace
}  // namespace tierswap::sim
