#include "admin/drain_check.h"

#include <fmt/core.h>

#include <algorithm>

#include "admin/health.h"
#include "base/size.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

// The bytes that the pool must have room for, counting one copy.
uint64_t bytes_to_back(const ClusterView& view,
                       const std::map<std::string, pb::DiskRecord>& disks) {
  std::map<std::string, uint64_t> needs;
  for (const auto& [name, record] : disks) needs[name] = record.reservation_bytes();
  for (const auto& [host, status] : view.hosts) {
    if (!status) continue;
    uint64_t& need = needs[host_name(host)];
    need = std::max(need, status->shard().pool().used_bytes() / 2);
  }
  uint64_t sum = 0;
  for (const auto& [name, need] : needs) sum += need;
  // Only the pool knows what the hosts that are down have stored.
  const pb::PoolNodeStatus pool = pool_total(view);
  return std::max(sum, (pool.used_bytes() + pool.single_copy_bytes()) / 2);
}

}  // namespace

Result<> check_drain(PoolNodeId draining, const ClusterView& view,
                     const std::map<std::string, pb::DiskRecord>& disks) {
  // Draining a node that is unknown, or is draining already, takes no room away.
  const auto own = view.pool_nodes.find(std::to_underlying(draining));
  if (own == view.pool_nodes.end()) return {};
  if (own->second && own->second->state() != pb::PoolMember::ACTIVE) return {};

  const uint64_t one_copy = bytes_to_back(view, disks);
  uint64_t room = 0;
  for (const auto& [id, status] : view.pool_nodes) {
    if (PoolNodeId{id} == draining || !status || status->state() != pb::PoolMember::ACTIVE ||
        status->disk_has_failed())
      continue;
    room += std::min(status->grantable_bytes(), one_copy);  // No node holds both copies.
  }
  if (room >= 2 * one_copy) return {};
  return fail(Code::no_space,
              fmt::format("hosts have reserved or stored {} of the pool, and without {} the nodes "
                          "that work can back only {}. Add a node with `tierswap pool add`, or "
                          "remove VMs. With --force it drains anyway, and swap-outs within a quota "
                          "are refused once the pool is full",
                          format_size(2 * one_copy), node_name(draining), format_size(room)));
}

}  // namespace tierswap
