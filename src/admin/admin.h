// An operator's client for one cluster, local or not. Its calls block, and talk to many nodes at
// once. One thread at a time may use it.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "admin/removal.h"
#include "base/ids.h"
#include "base/result.h"
#include "base/units.h"
#include "format/messages.pb.h"

namespace tierswap {

struct NewVm {
  std::string name;
  uint32_t host = 0;
  uint64_t size_bytes = 0;
  uint64_t quota_bytes = 0;
};

// What each node said of itself, by number, or why it said nothing.
struct ClusterView {
  std::map<uint32_t, Result<pb::HostStatus>> hosts;
  std::map<uint32_t, Result<pb::PoolNodeStatus>> pool_nodes;
  std::map<uint32_t, Result<>> etcd_members;
  std::vector<pb::VmSpec>
      silent_vms;  // The registry's word on the VMs of shards that do not serve.
};

// Finding them means reading every VM's record.
enum class SilentVms : uint8_t { skipped, listed };

// Says of a name, such as "pool/1", whether that node is of interest. If it is empty, all are.
using NodeFilter = std::function<bool(const std::string& node)>;

// "nbd+unix:///NAME?socket=PATH"
std::string nbd_uri(const std::string& vm, const std::string& socket);

class Admin {
 public:
  // `directory` holds admin.toml. Views show only the nodes that pass `watched`.
  static Result<std::unique_ptr<Admin>> open(const std::filesystem::path& directory,
                                             NodeFilter watched = {});
  ~Admin();

  // The results come in the order given.
  std::vector<Result<pb::VmSockets>> add_vms(const std::vector<NewVm>& vms);
  // Without an id in the request, these two mean the VM that has the name when they begin.
  Result<pb::VmRemoved> remove_vm(const pb::RemoveVm& request);
  Result<> set_vm(const pb::VmLimits& limits);
  Result<pb::PageMap> map_of(const pb::VmSpec& vm);
  // Both need no etcd if admin.toml lists the host.
  Result<pb::HostStatus> status_of(uint32_t host);
  Result<> override_start(uint32_t host, pb::Remedy remedy);

  // Tells the pool node to take nothing new, and to hand over what it holds.
  Result<> drain(PoolNodeId node);
  // Fails if the other nodes could not back what the hosts have reserved or stored.
  Result<> can_do_without(PoolNodeId node);

  // Retires the node for good; see admin/removal.h.
  Result<Removal::Report> remove_host(uint32_t id, bool force);
  Result<Removal::Report> remove_pool_node(uint32_t id, bool force);

  // Returns within `patience`, whatever hangs.
  ClusterView view(Duration patience, SilentVms silent = SilentVms::skipped);
  ClusterView view() { return view(usual_patience()); }
  ClusterView whole_view() { return view(usual_patience(), SilentVms::listed); }

 private:
  struct Parts;
  explicit Admin(std::unique_ptr<Parts> parts);
  Duration usual_patience() const;

  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
