// An operator's client for one running cluster. It owns an event loop, which each call runs until
// it has its answer, so the calls block. Only one thread at a time may use it.
#pragma once

#include <filesystem>
#include <functional>
#include <map>
#include <memory>
#include <vector>

#include "admin/admin_config.h"
#include "admin/removal.h"
#include "api/resources.h"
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

// Each node's status by its number, or the reason why it did not answer.
struct ClusterView {
  std::map<uint32_t, Result<pb::HostStatus>> hosts;
  std::map<uint32_t, Result<pb::PoolNodeStatus>> pool_nodes;
  std::map<uint32_t, std::string> pool_addresses;  // Of the nodes that answered.
  std::map<uint32_t, Result<>> etcd_members;
  std::map<std::string, std::string> releases;  // Of the nodes that answered, by their names.
  // etcd's records of the VMs whose shards are down or recovering.
  std::vector<pb::VmSpec> unserved_vms;
  // How long each certificate that was seen will last, by its holder's name.
  std::map<std::string, std::chrono::days> certificate_lifetimes;
  bool has_external_etcd = false;  // Whose certificates `tierswap keys` does not renew.
  // etcd has not listed the hosts, and one may have been added from another copy of the folder.
  bool may_lack_hosts = false;

  // Fails, saying that nobody can tell `what`, unless every host is known and serves. Only a
  // serving host knows all its VMs, since etcd may have been restored or emptied.
  Result<> check_has_all_vms(const std::string& what) const;
};

// Whether a view lists those VMs. It costs a read of every VM's record in etcd.
enum class UnservedVms : uint8_t { skipped, listed };

// Selects nodes by name, such as "pool/1". An empty filter selects all.
using NodeFilter = std::function<bool(const std::string& node)>;

class Admin {
 public:
  // `directory` holds admin.toml. Views show only the nodes that pass `watched`.
  static Result<std::unique_ptr<Admin>> open(const std::filesystem::path& directory,
                                             NodeFilter watched = {});
  // `directory` may instead be a host's own. Its key manages only that host's VMs, and views then
  // show only that host and etcd.
  static Result<std::unique_ptr<Admin>> open_with_any_key(const std::filesystem::path& directory);
  ~Admin();

  std::optional<uint32_t> own_host() const;

  // The results come in the order given.
  std::vector<Result<pb::VmSockets>> add_vms(const std::vector<NewVm>& vms);
  // The VM that commands mean by the name. Fails unless it has the id, or that is zero.
  Result<pb::VmSpec> find_vm(const std::string& name, uint64_t id);
  // Fails if etcd is silent, and the pool knows a VM of that name on a host that does not serve.
  Result<> check_no_silent_namesake(const ClusterView& seen, const std::string& name);
  // Without an id in the request, these two mean the VM that has the name when they begin.
  Result<pb::VmRemoved> remove_vm(const pb::RemoveVm& request);
  Result<uint32_t> set_vm(const pb::VmLimits& limits);  // Returns the number of its host.
  Result<pb::PageMap> map_of(const pb::VmSpec& vm);
  // Each host as its API shows it. One that does not answer has only a name and an `error`. The
  // second part fails if there may be more: only etcd knows of hosts from other cluster folders.
  using HostList = std::pair<api::Json, Result<>>;
  HostList list_hosts();
  Result<api::Json> list_vms(uint32_t host);
  // Each host's QEMUs, in the order given. A host of release 0.3.0 fails with `invalid`.
  std::vector<Result<api::Json>> list_guests(const std::vector<uint32_t>& hosts);
  // `method` is the API's GET, PUT or DELETE.
  Result<api::Json> call_preset(uint32_t host, const std::string& method, const std::string& uuid,
                                const api::Json& body);
  // `changes` has fields of the API's PATCH /v1/host.
  Result<> set_host(uint32_t host, const api::Json& changes);
  // Waits until no lower memory budget is pending on the host, for as long as its guests shrink.
  Result<> await_memory_budget(uint32_t host);
  // Both need no etcd if admin.toml lists the host.
  Result<pb::HostStatus> status_of(uint32_t host);
  Result<> override_start(uint32_t host, pb::Remedy remedy, const std::string& seen_cost);

  // Tells the pool node to take nothing new, and to hand over what it holds.
  // Without `force`, it fails if the others could not back what the hosts have reserved or stored.
  Result<> drain(PoolNodeId node, bool force);

  // Retires the node for good; see admin/removal.h.
  Result<Removal::Report> remove_host(uint32_t id, bool force);
  Result<Removal::Report> remove_pool_node(uint32_t id, bool force);

  // Polls every node's status. Returns within `timeout`, even if nodes hang. A poll during which
  // this process stood still is repeated.
  ClusterView view(Duration timeout, UnservedVms unserved = UnservedVms::skipped);
  ClusterView view() { return view(default_timeout()); }
  ClusterView view_with_all_vms() { return view(default_timeout(), UnservedVms::listed); }
  // The same, but a host that is slow or restarting gets time to serve.
  ClusterView patient_view();

 private:
  struct Parts;
  static Result<std::unique_ptr<Admin>> open_with(const Result<AdminConfig>& config,
                                                  NodeFilter watched);
  explicit Admin(std::unique_ptr<Parts> parts);
  Duration default_timeout() const;
  Result<> check_drain_fits(PoolNodeId node);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
