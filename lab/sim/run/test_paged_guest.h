// A memory guest over a real shard, with no model in between, so that only the pager stands between
// a wrong index and the guest.
#pragma once

#include <gtest/gtest.h>

#include "sim/run/test_script.h"

namespace tierswap::sim {

class PageVersions : public testing::Test, protected PagingHost {
 protected:
  static constexpr uint32_t kPages = 512;
  static constexpr uint32_t kResidentPages = 64;

  // What the guest gets for its absent pages.
  struct Reads {
    uint32_t right = 0;
    uint32_t wrong = 0;
    uint32_t other_versions = 0;  // Refused by the pager.
    uint32_t missing = 0;

    std::string text() const {
      return fmt::format("{} wrong pages, {} refused for their versions, {} missing and {} right",
                         wrong, other_versions, missing, right);
    }
  };

  enum class Attach : uint8_t { later };

  explicit PageVersions(Attach, uint64_t pool_nvm_bytes = 8 * kMiB)
      : PagingHost({.dram_bytes = 128 * kKiB, .pool_nvm_bytes = pool_nvm_bytes, .policy = "heat"},
                   1, kPages, kPages, {.fullness = 0}) {
    cluster.end_fault_free_period();
  }
  explicit PageVersions(uint64_t pool_nvm_bytes = 8 * kMiB)
      : PageVersions(Attach::later, pool_nvm_bytes) {
    backend().space.record_as_memory();
    attach();
    for (PageNo page = 0; page < kPages; ++page) write(page);
    world.run_for(3s);
  }

  MemoryBackend backend() { return dynamic_cast<CheckedSpace&>(*guest(0).space()).unchecked(); }
  Loop& daemon() { return host.computer().process; }
  PageLocation location_of(PageNo page) {
    return host.shard().location_of(guest(0).model.id(), page);
  }
  std::shared_ptr<Memory> new_memory() {
    return std::make_shared<Memory>(world, daemon(), kPages, kPages, true);
  }
  void attach() {
    pager_.emplace(daemon(), backend(), *memory_,
                   ResidentLimits{.entitlement = kResidentPages, .maximum = kResidentPages});
  }
  void write(PageNo page) {
    contents_[page] = draw_content(world.random(), 1);
    world.run(memory_->access(page, contents_[page]));
  }
  void cut_host_off() {
    host.computer().etcd.cut_off = true;
    for (PoolServer* server : cluster.pool())
      world.fabric.cut(host.computer().port, server->computer().port);
  }
  void reconnect_host() {
    world.fabric.mend_all();
    host.computer().etcd.cut_off = false;
  }
  std::vector<PageNo> absent_pool_pages() {
    std::vector<PageNo> pages;
    for (PageNo page = 0; page < kPages; ++page) {
      if (memory_->is_saved(page) && location_of(page).in_pool()) pages.push_back(page);
    }
    return pages;
  }
  void evict_by_reading_local_pages(PageNo victim) {
    for (PageNo page = 0; page < 4 * kPages; ++page) {
      if (location_of(page % kPages).is_local() && page % kPages != victim)
        world.run(memory_->access(page % kPages, {}));
    }
  }
  // The pool's catalog goes on listing them.
  void free_all_pages_without_the_pool() {
    ASSERT_GT(absent_pool_pages().size(), kResidentPages);
    cut_host_off();
    host.computer().etcd.cut_off = false;
    world.run(memory_->free({0, kPages}));
    ASSERT_TRUE(world.run_until([&] { return !backend().space.has_pages(); }, 1s));
  }
  // Behind the guest's back.
  void replace_copy(PageNo page) {
    const PackedPage other = pack(contents_of(draw_content(world.random(), 1)));
    ASSERT_TRUE(world.run(backend().space.swap_out(page, other, kNever)));
  }
  void start_on(Image disk) {
    pager_.reset();
    host.lose_power();
    host.computer().disk.restore(std::move(disk));
    cluster.note_lost_disk(host);
    reconnect_host();
    host.start();
  }
  void put_disk_back(Image disk) {
    start_on(std::move(disk));
    ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 30s));
  }

  void restart() {
    pager_.reset();
    host.kill();
    host.start();
    ASSERT_TRUE(world.run_until([&] { return host.serving(); }, 30s));
  }

  bool awaits_other_disk() {
    return backend().cache.may_be_on_wrong_disk() && pager_->status().has_unreadable_page();
  }
  // An error ends a guest, so a twin with the same notes then goes on with the next page.
  Reads read_absent_pages() {
    Reads reads;
    const std::shared_ptr<Memory> original = memory_;
    for (PageNo page = 0; page < kPages; ++page) {
      if (!original->is_saved(page)) continue;
      if (memory_ == original || memory_->stopped()) attach_twin_of(*original);
      std::optional<ContentId> found;
      Scope reading;
      reading.spawn([](Memory& memory, PageNo wanted, auto& result) -> Task<> {
        result = co_await memory.access(wanted, {});
      }(*memory_, page, found));
      const auto has_ended = [&] { return found || memory_->stopped(); };
      world.run_until([&] { return has_ended() || awaits_other_disk(); }, 60s);
      if (awaits_other_disk()) backend().space.record_as_memory();  // Any change ends that.
      EXPECT_TRUE(world.run_until(has_ended, 60s));
      if (found) {
        ++(found == contents_[page] ? reads.right : reads.wrong);
      } else if (const std::optional<Error>& error = memory_->stopped()) {
        ++(error->message.contains("is not the one") ? reads.other_versions : reads.missing);
      }
    }
    return reads;
  }
  void forget_versions() {
    const std::shared_ptr<Memory> original = std::exchange(memory_, new_memory());
    memory_->note_claim(original->noted_claim());
    for (PageNo page = 0; page < kPages; ++page) memory_->set_saved(page, original->is_saved(page));
  }
  void attach_twin_of(const Memory& original) {
    pager_.reset();
    memory_ = new_memory();
    memory_->note_claim(original.noted_claim());
    if (original.has_all_versions()) memory_->note_all_versions();
    for (PageNo page = 0; page < kPages; ++page) {
      memory_->set_saved(page, original.is_saved(page));
      memory_->note_version(page, original.noted_version(page));
    }
    attach();
  }

  std::vector<ContentId> contents_ = std::vector<ContentId>(kPages);
  std::shared_ptr<Memory> memory_ = new_memory();
  std::optional<Pager> pager_;
};

}  // namespace tierswap::sim
