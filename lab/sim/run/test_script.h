// For tests that script their faults.
#pragma once

#include <spdlog/spdlog.h>

#include "format/manifest.h"
#include "registry/signatures.h"
#include "rpc/peer.h"
#include "sim/run/simulation.h"

namespace tierswap::sim {

enum class Withheld : uint8_t { nothing, catalogs, records };

// The hosts can then read every segment, but these parts of their ledgers do not arrive.
inline void withhold(Simulation& sim, Withheld what) {
  for (Host& host : sim.cluster.hosts) {
    host.computer().port.tamper = [what](bool is_reply, Bytes& message) {
      pb::Request request;
      if (is_reply || !request.ParseFromString(message) || !request.has_record_ledger()) return;
      if (what == Withheld::catalogs) request.mutable_record_ledger()->clear_catalog();
      if (what == Withheld::records) request.mutable_ping();
      message = request.SerializeAsString();
    };
  }
}

// One host, three pool nodes, and a VM that has filled local NVM and spilt into the pool.
struct Script : Simulation {
  explicit Script(uint64_t seed = 1, double overbook = 1, std::string policy = "naive",
                  uint32_t catalog_part_segments = kSegmentsPerCatalogPart)
      : Simulation(seed, {.dram_bytes = 0,
                          .policy = std::move(policy),
                          .overbook = overbook,
                          .catalog_part_segments = catalog_part_segments}) {
    spdlog::set_level(spdlog::level::critical);
    for (Node* node : cluster.nodes()) node->start();
    heal();
    cluster.order_vm(host, static_cast<uint32_t>(500 * overbook), Activity::rest);
    heal();
    fill();
    note_pages_settled_in_pool();
  }

  Tenant& vm() { return host.tenants.begin()->second; }
  PoolServer& node(size_t i) { return *cluster.pool()[i % 3]; }

  std::vector<PageNo> pages_where(bool (PageLocation::*is)() const) {
    std::vector<PageNo> pages;
    for (PageNo page = 0; page < vm().model.pages.size(); ++page) {
      if ((host.shard().location_of(vm().model.id(), page).*is)()) pages.push_back(page);
    }
    return pages;
  }

  Task<Result<>> write(PageNo page, Duration timeout = 1s) {
    return vm().space()->swap_out(page, pack(contents_of(draw_content(world.random(), 1))),
                                  host.computer().process.now() + timeout);
  }
  size_t write_all(const std::vector<PageNo>& pages) {
    return std::ranges::count_if(pages,
                                 [&](PageNo page) { return world.run(write(page)).has_value(); });
  }
  Result<> free(PageNo page) {
    return world.run(vm().space()->free({page, 1}, host.computer().process.now() + 1s));
  }

  void replace_disk(Node& victim, Image image = {}) {
    victim.lose_power();
    victim.computer().disk.restore(std::move(image));
    cluster.note_lost_disk(victim);
    victim.start();
  }
  // Stops the host, and leaves the pool as if no manifest had ever told it of a VM.
  void lose_manifest() {
    Computer& computer = host.computer();
    const uint32_t incarnation =
        computer.rollback_marker.counter.value_or(CommitCounter{}).incarnation;
    const Epoch epoch = make_epoch(incarnation, UINT32_MAX);
    host.kill();
    computer.boot();
    pb::Request request;
    request.set_owner(std::to_underlying(host.options().owner));
    request.set_epoch(std::to_underlying(epoch));
    *request.mutable_record_ledger()->mutable_manifest() =
        seal_manifest(host.options().secret, host.options().owner, {epoch, 1}, {});
    sign(computer.signer, *request.mutable_record_ledger()->mutable_manifest());
    *request.mutable_signature() = sign_epoch(computer.signer, epoch);
    const auto members = world.run(cluster.registry.pool_members());
    for (const pb::PoolMember& member : *members) {
      Peer peer(computer.process, computer.port, node_name(PoolNodeId{member.id()}),
                member.address());
      ensure(
          world.run(peer.call(request, 10s)).ledger_receipt().manifest().epoch() == request.epoch(),
          "it is stored");
    }
    computer.lose_power();
  }
  // A move to another machine may take one lease longer.
  bool host_comes_back() {
    if (!world.run_until([&] { return host.serving() || host.outlasts_a_lease(); }, 20s))
      return false;
    world.run_until([&] { return !host.outlasts_a_lease(); }, 34s);
    return world.run_until([&] { return host.serving(); }, 20s);
  }
  void cut_host_off() {
    for (PoolServer* server : cluster.pool()) {
      world.fabric.cut(server->computer().port, host.computer().port);
    }
  }
  void cut_host_off_both_ways() {
    cut_host_off();
    for (PoolServer* server : cluster.pool())
      world.fabric.cut(host.computer().port, server->computer().port);
  }
  void heal_and_read() {
    world.fabric.mend_all();
    for (Node* each : cluster.nodes()) each->start();
    heal();
    read_everything();
  }

  Host& host = cluster.hosts.front();
};

// One host with quick hardware, and like memory guests that have written all of their pages.
struct PagingHost : Simulation {
  PagingHost(const Plan& plan, uint32_t guests, uint32_t pages, uint32_t quota,
             const GuestBehavior& behavior)
      : Simulation(1, plan) {
    spdlog::set_level(spdlog::level::critical);
    host.computer().process.callback_cost = 1us;
    host.computer().disk.read_latency = 20us;
    host.computer().disk.write_latency = 200us;
    for (Node* node : cluster.nodes()) node->start();
    heal();
    for (uint32_t i = 0; i < guests; ++i) {
      pb::VmSpec spec;
      spec.set_name(std::to_string(i));
      spec.set_size_bytes(pages * kPageSize);
      spec.set_quota_bytes(quota * kPageSize);
      host.order_vm(spec, behavior);
    }
    heal();
    fill();
  }

  Tenant& guest(uint32_t number) { return host.tenants.at(std::to_string(number)); }

  Host& host = cluster.hosts.front();
};

}  // namespace tierswap::sim
