#include "registry/rights.h"

#include "format/common.pb.h"
#include "format/registry.pb.h"
#include "registry/names.h"
#include "registry/order.h"
#include "registry/record_json.h"

namespace tierswap {
namespace {

using Value = KeyValue::Value;

// Readers trust the name inside a record, and one record that they cannot parse fails a whole
// listing. So would one that needs a later build, which is why etcd members are upgraded first.
template <class Record>
bool is_absent_or(std::string_view key, const Value& json, auto is_valid) {
  if (!json) return true;
  const Result<Record> record = from_json<Record>(std::string(key), *json);
  return record && is_valid(*record);
}

bool owns_disk(std::string_view node, std::string_view disk) {
  return disk == node && (host_named(node) || node_named(node));
}

}  // namespace

bool may_swap(std::string_view node, std::string_view key, const Value& before,
              const Value& after) {
  const std::string_view folder = key.substr(0, key.find('/') + 1);
  const std::string_view rest = key.substr(folder.size());
  if (folder == "disks/") {
    return owns_disk(node, rest) &&
           is_absent_or<pb::DiskRecord>(key, after, [](auto&) { return true; });
  }
  if (folder == "pool/") {
    return key == node && is_absent_or<pb::PoolMember>(key, after, [&](const auto& member) {
             return node_name(PoolNodeId{member.id()}) == node;
           });
  }
  if (folder == "hosts/") {
    return "host/" + std::string(rest) == node &&
           is_absent_or<pb::HostRecord>(
               key, after, [&](const auto& host) { return host_name(host.id()) == node; });
  }
  if (!node.starts_with("host/")) return false;
  if (folder == "owned/" || folder == "removed/") return rest.starts_with(std::string(node) + "/");
  if (folder == "checks/") return rest == node && !after;
  if (folder == "secrets/") {
    return owns_disk(node, rest) && !before &&
           is_absent_or<pb::SecretRecord>(key, after, [](auto&) { return true; });
  }

  // Any host may take a free name. The swap fails unless `before` is what the key really holds.
  // The name in that may be damaged.
  const auto is_own = [&](const pb::VmSpec& vm) { return host_name(vm.owner()) == node; };
  const auto is_right = [&](const pb::VmSpec& vm) { return is_own(vm) && vm.name() == rest; };
  return folder == "vms/" && is_absent_or<pb::VmSpec>(key, before, is_own) &&
         is_absent_or<pb::VmSpec>(key, after, is_right);
}

bool restores_retirement(OperatorKey& operator_key, std::string_view key, const Value& before,
                         const Value& after) {
  const auto is_genuine = [&](const pb::Order& order) {
    return key == retirement_key(order.node()) && retires(operator_key, order, order.node());
  };
  return after && is_absent_or<pb::Order>(key, after, is_genuine) &&
         !(before && is_absent_or<pb::Order>(key, before, is_genuine));
}

}  // namespace tierswap
