// Typed access to the cluster's records in etcd. Each key has one writer (see rights.h), so changes
// do not contend. No swap-in or swap-out normally waits for it. A Registry has no state of its own,
// and is called from the loop of its KeyValue.
//
//   hosts/3  pool/0  disks/host/3    vms/NAME    the records of format/registry.proto, as JSON
//   refusals/host/3/NAME                         left by release 0.1.0, and erased with the host
//   secrets/host/3                               see host/shard/secret_check.h
//   owned/host/3/NAME                            an index of one owner's keys under vms/
//   removed/host/3/ID                            a removed VM that the pool may list, now or later
//   removed/host/3/swept                         a SweepRecord, in place of those that were erased
//   retired/host/3  retired/pool/0               an operator's order (order.h), never erased
//   checks/host/3  checks/pool                   which command's check is in force; see Check
//   era                                          see era.h
//   keys/host/3  keys/authority                  certificates, written only by an operator
#pragma once

#include <set>
#include <vector>

#include "base/units.h"
#include "format/common.pb.h"
#include "format/registry.pb.h"
#include "io/key_value.h"
#include "io/loop.h"
#include "registry/era.h"
#include "registry/names.h"

namespace tierswap {

inline constexpr const char* kEraKey = "era";
inline constexpr size_t kMaxAddressBytes = 260;  // The longest host name, and a port.
// In one member's record, which must stay small. Only drained nodes that are not retired yet count.
inline constexpr int kMaxDrainOrders = 16;
inline constexpr int kMaxSeenDepartures = 2;  // Likewise, for those that keep their signatures.
inline constexpr size_t kBytesPerStart = 4;   // See DiskRecord.starts.
inline constexpr size_t kMaxStartsBytes = 32 * kBytesPerStart;
// A node's record may name every pool node that the cluster has had, and must still fit a swap. So
// no more numbers are given out.
inline constexpr uint32_t kMaxPoolNodeNumbers = 1000;

// The pool's members, and the nodes that an operator has removed permanently.
struct Roster {
  std::vector<pb::PoolMember> pool_members;  // By id. Every retired one is LEFT.
  std::set<std::string> retired;             // Hosts and pool nodes, by name.
  std::vector<pb::Order> orders;             // For those, and for the drains. All are genuine.
  // Of nodes that were ordered to drain, from the records of others. Nobody has checked these.
  std::vector<pb::SignedIncarnation> seen_departures;
};
inline CommitCounter counter_in(const pb::DiskRecord& record) {
  return {record.incarnation(), record.commits(), MachineId{record.machine()},
          record.unchanged_since_incarnation(), record.unchanged_since_commits()};
}

// Whether a drained node's record may show a run after each of its departures among these. On an
// old or empty disk, such a run can have shared catalogs that no drain has handed over.
bool may_have_run_since(const pb::DiskRecord& record, PoolNodeId node,
                        const std::vector<pb::SignedIncarnation>& departures);

class Registry {
 public:
  explicit Registry(KeyValue& etcd) : etcd_(etcd) {}

  Task<Result<pb::Era>> era();
  Task<Result<>> begin_era(EraCause cause, uint64_t random);  // For etcd's members and operators.

  Task<Result<std::vector<pb::HostRecord>>> hosts();
  Task<Result<>> update_host(uint32_t id, std::function<void(pb::HostRecord&)> change);

  Task<Result<Roster>> roster();
  Task<Result<std::vector<pb::PoolMember>>> pool_members();
  // A member goes from active to draining to left, and this never takes it back.
  Task<Result<>> put_pool_member(pb::PoolMember member);

  // For an operator only. A change that is made with a check takes effect only while that check is
  // in force. Nothing waits for a check, so an interrupted command holds nobody up.
  using Check = KeyValue::Guard;
  // Before a command lists the host's VMs. It is in force until the host admits one.
  Task<Result<Check>> begin_host_check(uint32_t host, uint64_t random);
  // Just before a command acts on the pool that it has `seen`. It fails if a member's state has
  // changed since, and is in force until the next one begins.
  Task<Result<Check>> begin_pool_check(std::vector<pb::PoolMember> seen, uint64_t random);
  // For a host, between recording a new VM and serving it. Either a removal sees that record, or
  // this voids its check, or this fails because the host is retired.
  Task<Result<>> void_check(OwnerId host);
  Task<Result<>> put_draining(pb::PoolMember member, std::optional<Check> check = {});

  // For an operator only. Records a node that never joined as having left, so that it never can.
  // Fails with `conflict` if it has joined after all.
  Task<Result<>> put_unjoined_member(PoolNodeId node);
  // For an operator only. Both may be repeated. From the first on, etcd takes no change from the
  // node; the second then erases a host's address, its disks' records and its VMs.
  Task<Result<>> put_retirement(std::string node, std::optional<Check> check = {},
                                bool has_drained = false);
  Task<Result<>> erase_host(uint32_t host);
  // For a pool node, when etcd has forgotten the order.
  Task<Result<>> restore_retirement(pb::Order order);

  Task<Result<std::vector<pb::VmSpec>>> vms(const std::string& name_prefix = {});
  Task<Result<std::vector<pb::VmSpec>>> vms_of(OwnerId owner);  // Reads no other owner's VMs.
  Task<Result<pb::VmSpec>> find_vm(std::string name);
  // All three fail with `conflict` if another owner has the name, and may be repeated. Only adding
  // replaces the record of another of the owner's VMs, which a failed change has left behind.
  Task<Result<>> add_vm(pb::VmSpec vm);
  Task<Result<>> put_vm(pb::VmSpec vm);
  Task<Result<>> erase_vm(pb::VmSpec vm);
  // Erasing or replacing a VM leaves a tombstone, so that a recovery can tell it from one that etcd
  // has forgotten.
  Task<Result<std::set<VmId>>> tombstones(OwnerId owner);
  Task<Result<>> put_tombstone(OwnerId owner, VmId vm, std::string name = "?");
  Task<Result<>> erase_tombstone(OwnerId owner, VmId vm);
  // A record that is absent, or does not parse, says nothing.
  Task<Result<pb::SweepRecord>> last_sweep(OwnerId owner);
  Task<Result<>> put_sweep(OwnerId owner, pb::SweepRecord sweep);

  Task<Result<Bytes>> secret_check(OwnerId owner);  // Empty if none is recorded.
  // Records the check value of a shard's secret, unless one is recorded already. Returns the one
  // that etcd then holds.
  Task<Result<Bytes>> claim_secret(OwnerId owner, Bytes check);

  // `holder` is kAuthority, or the name in a certificate. An absent record reads as empty.
  static constexpr auto kAuthority = "authority";
  Task<Result<pb::KeyRecord>> keys(std::string holder);
  Task<Result<>> put_keys(std::string holder, pb::KeyRecord keys);

  // An absent record reads as all zeros.
  Task<Result<pb::DiskRecord>> disk(std::string name);
  Task<Result<std::map<std::string, pb::DiskRecord>>> disks();
  // The same, for a loop that others wait for. A thousand hosts' records take it 0.1 s to parse.
  Task<Result<std::map<std::string, pb::DiskRecord>>> disks_in_turns(Loop& loop);
  // For an operator who adds a host: no restore of etcd can have forgotten anything of it.
  Task<Result<>> put_new_host(uint32_t host);
  Task<Result<>> put_reservation(OwnerId owner, uint64_t bytes);  // Into its disk's record.
  Task<Result<>> swap_disk(std::string name, pb::DiskRecord expected, pb::DiskRecord desired);
  Task<Result<>> update_disk(std::string name, std::function<void(pb::DiskRecord&)> change);
  Task<Result<std::map<PoolNodeId, pb::DiskRecord>>> pool_disks();

 private:
  bool has_drain_order(const pb::PoolMember& member);
  bool is_retirement(const std::string& node, const KeyValue::Value& json);

  Task<Result<>> erase_vm_record(pb::VmSpec vm);  // Leaves no tombstone.

  Task<Result<>> write_vm(pb::VmSpec vm, bool is_new);

  KeyValue& etcd_;
};

}  // namespace tierswap
