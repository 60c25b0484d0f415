#include "bench/admission.h"

#include <fmt/format.h>

#include <nlohmann/json.hpp>

#include "host/store/capacity.h"
#include "kvm/kvm_ram.h"
#include "kvm/virtual_cpu.h"
#include "replay/mapped_ram.h"

namespace tierswap {
namespace {

double overbooking_needed(const ClusterPlan& plan, const std::vector<GuestSpec>& guests) {
  // The pool keeps room for repair, and its nodes do not fill evenly.
  const uint64_t grantable = plan.pool_nodes * plan.pool_node_nvm / 2 * 3 / 4;
  std::vector<Footprint> hosts(plan.hosts);
  for (const GuestSpec& guest : guests) {
    hosts[guest.host] += Footprint::of_vm(guest.group->memory, guest.group->quota);
  }
  for (int tenths = 10;; tenths += 1 + tenths / 50) {
    const double overbook = tenths / 10.0;
    uint64_t backing = 0;
    for (const Footprint& vms : hosts) backing += pool_backing(vms, plan.host_nvm, overbook);
    if (backing <= grantable) return overbook;
  }
}

Result<> cap_hosts(Admin& admin, const Scenario& scenario, const std::vector<GuestSpec>& guests) {
  std::set<uint32_t> hosts;
  for (const GuestSpec& guest : guests) hosts.insert(guest.host);
  Result<> capped;
  for (const uint32_t host : hosts) {
    if (capped)
      capped = admin.set_host(host, {{"memory_cap_bytes", scenario.memory_of_host(host)}});
  }
  return capped;
}

}  // namespace

std::string_view name_of(GuestKind kind) {
  return std::array{"memory", "NBD", "KVM"}.at(std::to_underlying(kind));
}

Result<> probe(GuestKind kind) {
  if (kind == GuestKind::nbd) return {};
  const Result<> allowed = PagedMemory::probe(kind == GuestKind::kvm);
  return allowed && kind == GuestKind::kvm ? VirtualCpu::probe() : allowed;
}

ClusterPlan plan_that_admits(const Scenario& scenario, const std::vector<GuestSpec>& guests) {
  ClusterPlan plan = scenario.cluster;
  if (plan.overbook == 0) plan.overbook = overbooking_needed(plan, guests);
  return plan;
}

Result<AdmittedVms> admit(Admin& admin, const Scenario& scenario,
                          const std::vector<GuestSpec>& guests) {
  if (scenario.limits == Limits::capped) {
    if (const Result<> capped = cap_hosts(admin, scenario, guests); !capped) return fail(capped);
  }
  const Time began = real_now();
  std::vector<pb::VmSockets> sockets;
  std::vector<NewVm> vms;
  for (const GuestSpec& guest : guests) {
    vms.push_back({guest.name(), guest.host, guest.group->memory, guest.group->quota});
  }
  for (const Result<pb::VmSockets>& added : admin.add_vms(vms)) {
    if (!added) {
      return fail(added.error().code, fmt::format("cannot admit {}: {}", vms[sockets.size()].name,
                                                  added.error().message));
    }
    sockets.push_back(*added);
  }
  return AdmittedVms{std::move(sockets), real_now() - began};
}

Result<std::unique_ptr<Ram>> attach_guest(GuestKind kind, const pb::VmSockets& sockets,
                                          const GuestSpec& guest, const Contents& contents,
                                          Recorder& recorder) {
  if (kind == GuestKind::nbd) {
    return attach_disk(nbd_uri(guest.name(), sockets.nbd()), guest, contents, recorder);
  }
  // The host lends an attached guest's memory, and one that has not started must bring none.
  if (guest.shares_memory) {
    recorder.tally().phase = Tally::Phase::ready;
    guest.replay.await_start(recorder.clock());
  }
  auto ram = make_paged_ram({.socket = sockets.memory(),
                             .bytes = guest.group->memory,
                             .resident_bytes = guest.group->resident,
                             .kernel_faults = kind == GuestKind::kvm,
                             .waits_for_daemon = guest.shares_memory},
                            recorder);
  if (!ram || kind != GuestKind::kvm) return ram;
  return through_kvm(std::move(*ram), guest.group->memory, recorder);
}

}  // namespace tierswap
