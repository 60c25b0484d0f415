#include "pool/manager/pool_node.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "io/windowed_counter.h"
#include "pool/manager/catalog_repair.h"
#include "pool/manager/dispatcher.h"
#include "pool/manager/drain.h"
#include "pool/manager/repair.h"
#include "pool/manager/retired_hosts.h"
#include "registry/disk_check.h"
#include "registry/retirement_watch.h"
#include "rpc/server.h"

namespace tierswap {
namespace {

constexpr Duration kRetryRegistryAfter = 200ms;

std::string names_of(const auto& nodes) {
  std::vector<std::string> names;
  for (const PoolNodeId node : nodes) names.push_back(node_name(node));
  return fmt::format("{}", fmt::join(names, ", "));
}

// The parts that exist once the journal has been replayed.
struct Manager {
  Manager(Machine machine, Journal& journal, PoolState& state, const PoolNodeOptions& options)
      : node(machine, journal, state, options),
        scrub(node, options.scrub_rest),
        catch_up(node, machine.etcd),
        catalog_repair(node, catch_up, machine.etcd),
        repair(node, scrub),
        drain(node, catch_up, scrub),
        retired_hosts(node),
        dispatcher(node, scrub, catch_up),
        corruptions(machine.loop, kTroubleWindow, [this] { return scrub.ever_damaged(); }) {}

  void start() {
    const auto adopt_membership = [this] {
      node.peers.set_members(node.membership.others());
      retired_hosts.reclaim();
    };
    adopt_membership();
    node.membership.follow(adopt_membership);
    catch_up.start();
    node.host_counters.start();
    node.rollback_check.start([this] { return catch_up_while_serving(); });
    catalog_repair.start();
    scrub.start();
    repair.start();
    drain.start();
  }

  Task<> begin_catch_up() {
    spdlog::warn("{} has an old or empty disk", node_name(node.options.id));
    while (!co_await node.membership.refresh() || !co_await catch_up.begin()) {
      co_await node.loop.sleep(kRetryRegistryAfter);
    }
  }

  Task<> catch_up_while_serving() {
    co_await begin_catch_up();
    co_await node.journal.durable();
    node.peers.set_own_term(node.pairings.term());
    catch_up.start();
  }

  std::string waiting_for() const {
    if (node.state.is_unconfirmed()) {
      return names_of(node.rollback_check.awaited()) + " to confirm its disk, after a reboot";
    }
    if (!node.state.catching_up()) return drain.obstacle();
    return fmt::format("catalogs from {}, after losing data", names_of(catch_up.unheard()));
  }

  Holdings node;
  Scrub scrub;
  CatchUp catch_up;
  CatalogRepair catalog_repair;
  Repair repair;
  Drain drain;
  RetiredHosts retired_hosts;
  Dispatcher dispatcher;
  WindowedCounter corruptions;
};

}  // namespace

struct PoolNode::Parts {
  Parts(Machine machine, PoolNodeOptions given)
      : machine(machine),
        options(std::move(given)),
        journal(machine, state,
                {.label = options.cluster + "/" + node_name(options.id),
                 .extent_bytes = pool_extent_bytes(machine.nvm.size())}),
        disk_check(machine, journal, node_name(options.id)) {
    disk_check.add_to_record = [this](pb::DiskRecord& record) {
      record.set_complete_since(std::max(record.complete_since(), state.complete_since()));
      manager->node.pairings.copy_to(record);
    };
  }

  Machine machine;
  const PoolNodeOptions options;
  PoolState state;
  Journal journal;
  DiskCheck disk_check;
  std::unique_ptr<Manager> manager;
  std::unique_ptr<Server> server;
  bool has_read_disk = false;

  Task<> check_disk();
  Task<> join_pool();
};

Task<> PoolNode::Parts::check_disk() {
  const CommitCounter disk = journal.counter();
  const DiskVerdict verdict = co_await disk_check.examine();
  Membership& membership = manager->node.membership;
  // A first start that was cut short looks like a loss. But a node joins only after it has
  // confirmed its disk, so one that never joined had nothing to lose.
  if (verdict.lost_data && (machine.rollback_marker.read() || co_await membership.is_listed())) {
    co_await manager->begin_catch_up();
    manager->node.rollback_check.note_data_loss();
  } else if (verdict.incarnation != disk.incarnation && state.members().contains(options.id)) {
    manager->node.rollback_check.note_reboot(disk, verdict.incarnation);
  }
  journal.set_incarnation(verdict.incarnation);
  co_await journal.durable();
  co_await disk_check.confirm();
}

Task<> PoolNode::Parts::join_pool() {
  Membership& membership = manager->node.membership;
  while (!membership.has_joined()) {
    const bool refreshed = (co_await membership.refresh()).has_value();
    co_await (refreshed ? journal.durable() : machine.loop.sleep(kRetryRegistryAfter));
  }
}

PoolNode::PoolNode(Machine machine, PoolNodeOptions options)
    : parts_(std::make_unique<Parts>(machine, std::move(options))) {}

PoolNode::~PoolNode() = default;

Task<Result<>> PoolNode::start() {
  auto& [machine, options, state, journal, disk_check, manager, server, has_read_disk] = *parts_;
  RetirementWatch retirement(machine, node_name(options.id));
  co_await retirement.first_check();
  if (const auto opened = co_await journal.open(); !opened) co_return opened;
  has_read_disk = true;
  if (const auto intact = co_await disk_check.consult_registry(); !intact) co_return intact;
  manager = std::make_unique<Manager>(machine, journal, state, options);
  if (const auto started = co_await journal.start(); !started) co_return started;
  co_await parts_->check_disk();
  co_await parts_->join_pool();

  manager->start();
  server = std::make_unique<Server>(machine.loop, machine.network,
                                    std::bind_front(&PoolNode::answer, this));
  co_return server->listen(options.listen);
}

Task<pb::Reply> PoolNode::answer(std::string caller, pb::Request request) {
  pb::Reply reply;
  if (caller == "admin" && request.has_status()) {
    *reply.mutable_pool_node_status() = status();
  } else if (caller == "admin" && request.has_usage_of_host()) {
    *reply.mutable_host_usage() = usage_of(request.usage_of_host());
  } else {
    reply = co_await parts_->manager->dispatcher.answer(std::move(caller), std::move(request));
  }
  co_return reply;
}

pb::HostUsage PoolNode::usage_of(uint32_t host) const {
  return parts_->manager->retired_hosts.usage_of(host);
}

pb::PoolNodeStatus PoolNode::status() const {
  pb::PoolNodeStatus status;
  if (!parts_->manager) {
    status.set_waiting_for(parts_->has_read_disk ? "etcd, to check its disk"
                                                 : "its disk to be read");
    return status;
  }
  const Manager& manager = *parts_->manager;
  const Holdings& node = manager.node;
  status.set_caught_up(parts_->server && !node.state.catching_up() && !node.state.is_unconfirmed());
  status.set_waiting_for(parts_->server ? manager.waiting_for() : "etcd, to check its disk");
  status.set_capacity_bytes(node.grants.capacity());
  status.set_grantable_bytes(node.grants.grantable());
  status.set_granted_bytes(node.grants.granted());
  status.set_used_bytes(node.store.used());
  status.set_single_copy_bytes(node.partners.single_copy_bytes());
  status.set_nvm_written_bytes(node.journal.written_bytes());
  status.set_repaired_bytes(manager.repair.repaired_bytes());
  status.set_corrupt_segments(manager.scrub.ever_damaged());
  status.set_damaged_segments(manager.scrub.damaged_segments());
  status.mutable_recent()->set_corruptions(manager.corruptions.lately());
  for (const auto& [id, address] : node.membership.others())
    status.add_peers(std::to_underlying(id));
  status.set_state(node.membership.own_state());
  return status;
}

}  // namespace tierswap
