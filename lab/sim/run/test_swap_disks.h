// For tests of who is refused: a cluster whose swap disks get only the writes that the test sends.
#pragma once

#include <spdlog/spdlog.h>

#include <numeric>

#include "sim/run/simulation.h"

namespace tierswap::sim {

inline std::vector<PageNo> pages_between(PageNo first, PageNo end) {
  std::vector<PageNo> pages(end - first);
  std::iota(pages.begin(), pages.end(), first);
  return pages;
}

// For a bug that shows only with some seeds, though with at least one in five.
inline void with_many_seeds(const std::function<void(uint64_t seed)>& script) {
  for (uint64_t seed = 1; seed <= 40; ++seed) script(seed);
}

// Writes to one disk. They begin at once.
class Writes {
 public:
  struct Shape {
    size_t at_once = 16;
    uint64_t packed_bytes = 0;  // Zero for pages that do not compress.
    Duration timeout = 10s;
  };

  Writes(Cluster& cluster, Tenant& disk, std::vector<PageNo> pages, Shape shape)
      : world_(cluster.world),
        clock_(host_of(cluster, disk).computer().process),
        disk_(disk),
        pages_(std::move(pages)),
        shape_(shape) {
    for (size_t i = 0; i < shape.at_once; ++i) writers_.spawn(write());
  }

  // Waits for the last answer. No write is sent after a refusal.
  bool are_saved() {
    ensure(world_.run_until([this] { return writers_.size() == 0; }, 600s), "writes are answered");
    return !is_refused_;
  }
  Duration longest_wait() const { return longest_wait_; }

 private:
  static Host& host_of(Cluster& cluster, const Tenant& disk) {
    return *std::ranges::find_if(cluster.hosts, [&](const Host& host) {
      return host.tenants.contains(disk.model.spec.name());
    });
  }

  Task<> write() {
    while (next_ < pages_.size() && !is_refused_) {
      const ContentId content = shape_.packed_bytes == 0
                                    ? draw_content(world_.random(), 1)
                                    : draw_content_of_size(world_.random(), shape_.packed_bytes);
      const Time sent = clock_.now();
      const Result<> saved = co_await disk_.space()->swap_out(
          pages_[next_++], pack(contents_of(content)), sent + shape_.timeout);
      is_refused_ |= !saved;
      longest_wait_ = std::max(longest_wait_, clock_.now() - sent);
    }
  }

  World& world_;
  const Loop& clock_;  // Each computer has its own.
  Tenant& disk_;
  std::vector<PageNo> pages_;
  Shape shape_;
  size_t next_ = 0;
  bool is_refused_ = false;
  Duration longest_wait_{};
  Scope writers_;
};

struct SwapDisks : Simulation {
  explicit SwapDisks(const Plan& plan, uint64_t seed = 1) : Simulation(seed, plan) {
    spdlog::set_level(spdlog::level::critical);
    world.etcd.begin_era(EraCause::new_cluster);
    for (Node* each : cluster.nodes()) each->start();
    heal();
    cluster.end_fault_free_period();
  }

  Host& host(size_t i) { return *std::next(cluster.hosts.begin(), static_cast<ptrdiff_t>(i)); }
  PoolServer& node(size_t i) { return *cluster.pool()[i]; }
  void part(Node& a, Node& b) {
    world.fabric.cut(a.computer().port, b.computer().port);
    world.fabric.cut(b.computer().port, a.computer().port);
  }

  Tenant& add(Host& host, PageNo pages) {
    Tenant* disk = try_to_add(host, pages);
    ensure(disk != nullptr, "the VM is admitted");
    return *disk;
  }
  // Adds the largest disk that is admitted, to within half a percent.
  Tenant& reserve_the_rest(Host& host) {
    const Plan& plan = cluster.plan;
    PageNo pages = (plan.host_nvm_bytes + plan.pool_nodes * plan.pool_nvm_bytes / 2) / kPageSize;
    for (; pages > 0; pages = pages * 199 / 200) {
      if (Tenant* disk = try_to_add(host, pages)) return *disk;
    }
    broken("some VM is admitted");
  }
  bool saves(Tenant& disk, std::vector<PageNo> pages, Writes::Shape shape = {}) {
    return Writes(cluster, disk, std::move(pages), shape).are_saved();
  }
  bool saves_all(Tenant& disk) { return saves(disk, pages_between(0, disk.model.pages.size())); }
  std::vector<PageNo> any_pages(const Tenant& disk, size_t count) {
    std::vector<PageNo> pages(count);
    for (PageNo& page : pages) page = world.random().below(disk.model.pages.size());
    return pages;
  }

 private:
  Tenant* try_to_add(Host& host, PageNo pages) {
    pb::VmSpec spec;
    spec.set_name(fmt::format("vm{}", ++orders_));
    spec.set_size_bytes(pages * kPageSize);
    spec.set_quota_bytes(pages * kPageSize);
    host.order_vm(spec, {});
    world.run_for(200ms);
    world.run_until([&] { return !host.has_orders(); });
    return host.tenants.contains(spec.name()) ? &host.tenants.at(spec.name()) : nullptr;
  }

  int orders_ = 0;
};

}  // namespace tierswap::sim
