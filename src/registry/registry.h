// What etcd holds, with types. Each key has one writer, so nothing contends (rights.h). Never on a
// page's path.
//
//   hosts/3  pool/0  disks/host/3/0  vms/NAME    the records of format/registry.proto, as JSON
//   owned/host/3/0/NAME                          says which of vms/ an owner need look at
#pragma once

#include <vector>

#include "format/common.pb.h"
#include "format/registry.pb.h"
#include "io/key_value.h"
#include "registry/names.h"

namespace tierswap {

class Registry {
 public:
  explicit Registry(KeyValue& etcd) : etcd_(etcd) {}

  Task<Result<std::vector<pb::HostRecord>>> hosts();
  Task<Result<>> put_host(pb::HostRecord host);

  Task<Result<std::vector<pb::PoolMember>>> pool_members();
  // A member goes from active to draining to left, and this never takes it back.
  Task<Result<>> put_pool_member(pb::PoolMember member);

  Task<Result<std::vector<pb::VmSpec>>> vms();
  Task<Result<std::vector<pb::VmSpec>>> vms_of(OwnerId owner);  // Reads no other owner's VMs.
  Task<Result<pb::VmSpec>> find_vm(std::string name);
  // Both fail with `conflict` if another owner has the name, and may be repeated. Erasing leaves
  // alone a later VM of the same name.
  Task<Result<>> put_vm(pb::VmSpec vm);
  Task<Result<>> erase_vm(pb::VmSpec vm);

  // An absent record reads as all zeros.
  Task<Result<pb::DiskRecord>> disk(std::string name);
  Task<Result<std::map<std::string, pb::DiskRecord>>> disks();
  Task<Result<>> put_floor(OwnerId owner, uint64_t bytes);  // Into its disk's record.
  Task<Result<>> swap_disk(std::string name, pb::DiskRecord expected, pb::DiskRecord desired);

 private:
  KeyValue& etcd_;
};

}  // namespace tierswap
