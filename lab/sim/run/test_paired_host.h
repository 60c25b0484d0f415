// For scripted tests that choose which two pool nodes store a host's catalog.
#pragma once

#include <gtest/gtest.h>
#include <spdlog/spdlog.h>

#include "sim/run/simulation.h"

namespace tierswap::sim {

// A pool of any size, in which a host's catalogs can be made to go to two given nodes.
struct PairedHost : Simulation {
  PairedHost(uint64_t seed, uint32_t pool_nodes)
      : Simulation(seed, {.pool_nodes = pool_nodes, .dram_bytes = 0, .pool_nvm_bytes = 4 * kMiB}) {
    spdlog::set_level(spdlog::level::critical);
    for (Node* each : cluster.nodes()) each->start();
    heal();
    cluster.order_vm(host, 500, Activity::rest);
    heal();
    fill();
  }

  PoolServer& node(size_t i) { return *cluster.pool()[i]; }
  void part(Node& a, Node& b) {
    world.fabric.cut(a.computer().port, b.computer().port);
    world.fabric.cut(b.computer().port, a.computer().port);
  }
  void pair_nodes_0_and_1() {
    for (size_t i = 2; i < cluster.pool().size(); ++i) part(host, node(i));
    world.run_for(3s);
    overwrite_pool_page();
    world.run_for(2s);
  }
  void cut_off_the_pair() {
    for (const size_t i : {0, 1}) {
      node(i).computer().etcd.cut_off = true;
      for (size_t third = 2; third < cluster.pool().size(); ++third) part(node(i), node(third));
    }
  }
  using Place = bool (PageLocation::*)() const;
  Task<Result<>> write_any(Place is_there, Duration timeout = 2s) {
    Tenant& vm = host.tenants.begin()->second;
    PageNo page = 0;
    while (!(host.shard().location_of(vm.model.id(), page).*is_there)()) ++page;
    return vm.space()->swap_out(page, pack(contents_of(draw_content(world.random(), 1))),
                                host.computer().process.now() + timeout);
  }
  Result<> try_to_write(Place is_there) { return world.run(write_any(is_there)); }
  void overwrite_pool_page() {
    const Result<> written = world.run(write_any(&PageLocation::in_pool, 10s));
    ASSERT_TRUE(written) << written.error().message;
  }
  // After one more overwrite, the disks of `old` go back to just before it. The other disk of the
  // pair is lost, and so is the host's.
  void lose_the_last_catalog(const std::set<size_t>& old) {
    std::array<Image, 2> disks;
    for (const size_t i : old) disks.at(i) = node(i).computer().disk.durable();
    overwrite_pool_page();
    replace_disk(host, {});
    for (const size_t i : {0, 1}) replace_disk(node(i), disks.at(i));
  }
  void replace_disk(Node& victim, Image image) {
    victim.lose_power();
    victim.computer().disk.restore(std::move(image));
    cluster.note_lost_disk(victim);
  }
  void start_all() {
    world.fabric.mend_all();
    world.etcd.down = false;
    for (Node* each : cluster.nodes()) {
      each->computer().etcd.cut_off = false;
      each->start();
    }
  }
  // The host may have put the last catalog on another pair.
  void expect_no_stale_page() {
    start_all();
    if (world.run_until([&] { return host.serving(); }, 30s)) return read_everything();
    EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
  }
  void expect_host_to_wait() {
    start_all();
    if (world.run_until([&] { return host.serving(); }, 30s)) read_everything();
    ASSERT_FALSE(host.serving());
    EXPECT_EQ(host.remedy(), pb::DISCARD_PAGES);
  }

  Host& host = cluster.hosts.front();
};

}  // namespace tierswap::sim
