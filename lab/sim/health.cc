#include "sim/health.h"

#include "host/index/page_table.h"
#include "host/store/local_log.h"
#include "registry/record_json.h"
#include "sim/violation.h"

namespace tierswap::sim {
namespace {

void expect_within(const std::string& who, const char* what, uint64_t amount, uint64_t bound) {
  if (amount > bound) violation("over {}: {} has {} of {}", what, who, amount, bound);
}

// A disk's table must follow what it stores now, which is stricter than what it was charged.
void audit_index(Host& host, const pb::ShardStatus& status, const Plan& plan) {
  constexpr uint64_t kPagesInFlight = 192;
  uint64_t tables = 0;
  for (const pb::VmStatus& vm : status.vms()) {
    const auto tenant = host.tenants.find(vm.spec().name());
    if (tenant == host.tenants.end()) return;  // It is being added or removed.
    const uint64_t pages = vm.spec().size_bytes() / kPageSize;
    const bool is_disk = tenant->second.behavior.resident_pages == 0;
    tables += PageTable::max_memory_bytes(
        pages, is_disk ? vm.local_pages() + vm.pool_pages() + kPagesInFlight : pages);
  }
  if (!host.has_orders())
    expect_within(host.name(), "its pages' memory", status.index_bytes(), tables);
  expect_within(host.name(), "the memory charged", status.index_bytes(),
                status.charged_memory_bytes());

  // No VM is charged for the segments, or for what the log of an empty host keeps back.
  const uint64_t uncharged = plan.host_nvm_bytes / 6 + 8 * host_extent_bytes(plan.host_nvm_bytes);
  expect_within(host.name(), "the journal room charged", status.journal_bytes(),
                host.max_charged_journal_bytes + uncharged);
}

void audit_host(Host& host, const Plan& plan) {
  const pb::ShardStatus status = host.shard().status();
  host.max_charged_journal_bytes =
      std::max(host.max_charged_journal_bytes, status.charged_journal_bytes());
  audit_index(host, status, plan);
  host.budget_audit.note_status(status.memory());
  expect_within(host.name(), "the DRAM tier's size", status.dram().used_bytes(), plan.dram_bytes);
  expect_within(host.name(), "the NVM's size", status.local().used_bytes(), plan.host_nvm_bytes);
  for (const pb::VmStatus& vm : status.vms()) {
    expect_within(vm.spec().name(), "quota", vm.local_pages() + vm.pool_pages(),
                  vm.spec().quota_bytes() / kPageSize);
  }
  for (const auto& [name, tenant] : host.tenants) {
    expect_within(name, "quota",
                  std::ranges::count_if(tenant.model.pages, &VmModel::Page::is_surely_stored),
                  tenant.model.max_quota);
  }
}

void audit_pool_node(const PoolServer& server, const Plan& plan) {
  const pb::PoolNodeStatus status = server.status();
  expect_within(server.name(), "capacity", status.granted_bytes(), status.capacity_bytes());
  expect_within(server.name(), "the NVM's size", status.capacity_bytes(), plan.pool_nvm_bytes);
}

std::string outage(Cluster& cluster) {
  for (const PoolServer* server : cluster.pool()) {
    if (!server->serving()) return server->name() + " does not serve";
    if (const auto status = server->status(); !server->draining && !status.caught_up()) {
      return server->name() + " has not caught up: " + status.waiting_for();
    }
  }
  for (Host& host : cluster.hosts) {
    if (!host.serving()) return host.name() + " does not serve: " + host.waiting_for();
    if (host.has_orders()) return host.name() + " has not done as its operator said";
  }
  return {};
}

// A node that etcd has not answered since its disk was swapped has yet to find the other start.
std::string pending_stop(Cluster& cluster) {
  const Etcd::Keys& keys = cluster.world.etcd.keys;
  for (Node* node : cluster.nodes()) {
    const std::string key = "disks/" + node->name();
    const std::optional<CommitCounter> own = node->computer().rollback_marker.counter;
    if (!node->disk_was_swapped || !own || !keys.contains(key)) continue;
    if (from_json<pb::DiskRecord>(key, keys.at(key))->issued() > own->incarnation)
      return node->name() + " runs on, although etcd has issued a later incarnation";
  }
  return {};
}

// It would count towards the losses of the next faults.
std::string outdated_witness(Cluster& cluster) {
  for (Host& host : cluster.hosts) {
    const auto record = cluster.world.etcd.keys.find("disks/" + host.name());
    if (record == cluster.world.etcd.keys.end()) continue;
    pb::LedgerRoot root;
    root.ParseFromString(from_json<pb::DiskRecord>(record->first, record->second)->ledger_root());
    for (const pb::Witness& witness : root.set().witnesses()) {
      const PoolServer& server = *std::next(cluster.pool_servers.begin(), witness.node());
      if (server.retired()) return host.name() + " still has a retired witness";
      if (host.computer().etcd.cut_off) continue;  // A script keeps it from writing its root.
      const auto own = cluster.world.etcd.keys.find("disks/" + server.name());
      if (own != cluster.world.etcd.keys.end() &&
          from_json<pb::DiskRecord>(own->first, own->second)->boot() != witness.boot())
        return host.name() + " still names a former boot of " + server.name();
    }
  }
  return {};
}

std::string owed_roll_call(Cluster& cluster) {
  const Etcd::Keys& keys = cluster.world.etcd.keys;
  const auto json_at = [&](const std::string& key) {
    return keys.contains(key) ? keys.at(key) : "{}";
  };
  const pb::Era era = *from_json<pb::Era>(kEraKey, json_at(kEraKey));
  const auto last_of = [&](const Node& node) {
    const std::string key = "disks/" + node.name();
    return from_json<pb::DiskRecord>(key, json_at(key)).value_or(pb::DiskRecord()).roll_call();
  };
  for (Host& host : cluster.hosts) {
    if (!is_of_era(last_of(host), era) || is_restored_since(last_of(host), era))
      return host.name() + " owes a roll call: " + host.shard().status().roll_call_waits_for();
  }
  return {};
}

std::string unpaid_memory(Cluster& cluster) {
  for (Host& host : cluster.hosts) {
    if (!host.budget_audit.is_within_budget()) return host.name() + " is over its memory budget";
  }
  return {};
}

std::string remains_of_retired_nodes(Cluster& cluster) {
  for (const Node* node : cluster.retired_by_force()) {
    if (node->running()) return "the retired " + node->name() + " has not stopped";
  }
  for (const Host& host : cluster.retired_hosts) {
    for (const PoolServer* server : cluster.pool()) {
      if (server->usage_of(host.id()).granted_bytes() > 0) {
        return server->name() + " still has space granted to the retired " + host.name();
      }
    }
    for (const auto& [key, value] : cluster.world.etcd.keys) {
      if ((key + "/").contains(host.name() + "/") && !key.starts_with("retired/"))
        return "etcd still has the retired host's " + key;
    }
  }
  return {};
}

std::string missing_copies(Cluster& cluster) {
  for (const PoolServer* server : cluster.pool()) {
    const pb::PoolNodeStatus status = server->status();
    if (server->draining) {
      if (status.state() != pb::PoolMember::LEFT) return server->name() + " has not drained";
    } else if (status.single_copy_bytes() > 0) {
      return server->name() + " has segments with one copy";
    } else if (status.damaged_segments() > 0 && !cluster.pool_may_have_lost_pages()) {
      return server->name() + " has segments that are not mended";
    }
  }
  return {};
}

}  // namespace

void audit_bounds(Cluster& cluster) {
  for (Host& host : cluster.hosts) {
    if (host.serving()) audit_host(host, cluster.plan);
  }
  for (const PoolServer& server : cluster.pool_servers) {
    if (server.serving()) audit_pool_node(server, cluster.plan);
  }
}

std::string health_problem(Cluster& cluster) {
  std::string found = outage(cluster);
  if (found.empty()) found = pending_stop(cluster);
  if (found.empty()) found = owed_roll_call(cluster);
  if (found.empty()) found = remains_of_retired_nodes(cluster);
  if (found.empty()) found = outdated_witness(cluster);
  if (found.empty()) found = missing_copies(cluster);
  return found.empty() ? unpaid_memory(cluster) : found;
}

bool pool_is_full(Cluster& cluster) {
  return std::ranges::all_of(cluster.pool(), [](const PoolServer* server) {
    const pb::PoolNodeStatus status = server->status();
    // A node this small may grant only 86% of its disk.
    return server->draining || 100 * status.used_bytes() > 85 * status.capacity_bytes() ||
           100 * status.used_bytes() > 97 * status.grantable_bytes();
  });
}

bool lacks_only_room(Cluster& cluster) {
  return outage(cluster).empty() && !missing_copies(cluster).empty() && pool_is_full(cluster);
}

std::string leftover_data(Cluster& cluster) {
  for (const PoolServer* server : cluster.pool()) {
    if (const uint64_t used = server->status().used_bytes()) {
      return fmt::format("{} still stores {} bytes", server->name(), used);
    }
  }
  for (Host& host : cluster.hosts) {
    const pb::ShardStatus status = host.shard().status();
    if (status.dram().used_bytes() + status.local_record_bytes() + status.pool().used_bytes() > 0) {
      return host.name() + " still stores pages: " + status.ShortDebugString();
    }
  }
  return {};
}

}  // namespace tierswap::sim
