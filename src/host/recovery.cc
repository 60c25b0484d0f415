#include "host/recovery.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "base/size.h"
#include "format/bitmap.h"
#include "host/index/changes.h"
#include "host/pool/summary.h"
#include "io/gather.h"

namespace tierswap {
namespace {

constexpr Duration kRetryPause = 200ms;
constexpr Duration kFenceTimeout = 2s;
constexpr int kSummariesAtOnce = 16;

// Whether the node may have acknowledged a later catalog than this, and lost it for good.
bool may_have_forgotten(uint32_t node, const pb::FenceReply& reply, const pb::Catalog& catalog) {
  const auto known = catalog.incarnations().find(node);
  return (known == catalog.incarnations().end() ? 0 : known->second) < reply.complete_since();
}

// The members that only other members remember, once the registry has gone back in time. They may
// have the newest catalog, and so count as silent.
size_t count_unlisted(const std::vector<pb::Reply>& replies, const Index& index) {
  std::set<uint32_t> unlisted;
  for (const pb::Reply& reply : replies) {
    unlisted.insert(reply.fence().peers().begin(), reply.fence().peers().end());
  }
  for (const pb::PoolMember& member : index.members().members()) unlisted.erase(member.id());
  return unlisted.size();
}

}  // namespace

Task<> await_pool(Machine machine) {
  Registry registry(machine.etcd);
  Signal changed(machine.loop);
  std::map<std::string, Peer> peers;
  const auto is_silent = [&](const pb::PoolMember& member) {
    if (member.state() == pb::PoolMember::LEFT) return false;
    const std::string name = node_name(PoolNodeId{member.id()});
    const auto [entry, added] =
        peers.try_emplace(name + member.address(), machine.loop, machine.network, name,
                          member.address(), [&changed] { changed.notify(); });
    return !entry->second.responsive();
  };
  for (;; co_await changed.wait_for(machine.loop.jitter(kRetryPause))) {
    const auto members = co_await registry.pool_members();
    if (members && std::ranges::count_if(*members, is_silent) <= 1) co_return;
  }
}

Recovery::Recovery(Machine machine, PoolLinks& links, Index& index, Stage& stage, ShardStats& stats,
                   std::string& waiting_for)
    : loop_(machine.loop),
      registry_(machine.etcd),
      links_(links),
      index_(index),
      stage_(stage),
      reader_(machine.loop, links, index.segments(), stats),
      waiting_for_(waiting_for) {}

Task<> Recovery::run() {
  waiting_for_ = "etcd, to list its VMs after losing its disk";
  pb::HostChange change;
  for (const pb::VmSpec& spec : co_await read_vms()) add_vm(change, spec, Place::lost());

  waiting_for_ = "all pool nodes but one, to recover after losing its disk";
  const pb::Catalog catalog = co_await find_catalog();
  for (const auto& [node, known] : catalog.incarnations()) {
    links_.note_incarnation(node, known);
  }
  for (const auto& listed : catalog.segments()) {
    add_segment(change, index_.segments().reserve_handle(),
                {decode(listed.name()), listed.bytes(), listed.slots()});
  }
  stage_.append(change);
  co_await stage_.durable();

  waiting_for_ = "the pool, to list its pages after losing its disk";
  for (int next = 0; next < catalog.segments_size();) {
    std::vector<Task<Done>> batch;
    while (batch.size() < kSummariesAtOnce && next < catalog.segments_size()) {
      batch.push_back(adopt(catalog.segments(next++)));
    }
    co_await gather(std::move(batch));
    co_await stage_.durable();
  }
  co_await fit_quotas();
}

// The registry may hold a lower quota that never came into force, and that the VM has outgrown.
Task<> Recovery::fit_quotas() {
  pb::HostChange change;
  for (const auto& [id, vm] : index_.vms()) {
    if (vm.used_pages() * kPageSize <= vm.spec.quota_bytes()) continue;
    pb::VmSpec& spec = *change.add_quotas_changed() = vm.spec;
    spec.set_quota_bytes(vm.used_pages() * kPageSize);
    spdlog::warn("VM {} gets a quota of {}, to hold its pages", spec.name(),
                 format_size(spec.quota_bytes()));
  }
  stage_.append(change);
  co_await stage_.durable();
}

Task<std::vector<pb::VmSpec>> Recovery::read_vms() {
  for (;;) {
    if (auto vms = co_await registry_.vms_of(links_.owner())) co_return std::move(*vms);
    co_await loop_.sleep(loop_.jitter(kRetryPause));
  }
}

Task<pb::Catalog> Recovery::find_catalog() {
  for (;;) {
    if (co_await links_.refresh()) {
      const std::vector<Link> asked = links_.all();
      auto catalog = co_await poll_nodes();
      // A node that joined meanwhile may have been handed a catalog by one that was leaving.
      if (catalog && co_await links_.refresh() && links_.all() == asked)
        co_return std::move(*catalog);
    }
    co_await loop_.sleep(loop_.jitter(kRetryPause));
  }
}

Task<> Recovery::fence() {
  waiting_for_ = "all pool nodes but one, to fence them after a reboot";
  for (;; co_await loop_.sleep(loop_.jitter(kRetryPause))) {
    if (!co_await links_.refresh()) continue;
    const std::vector<Link> asked = links_.all();
    const std::vector<pb::Reply> replies = co_await fence_nodes();
    const size_t silent = std::ranges::count(replies, false, &pb::Reply::has_fence);
    if (silent + count_unlisted(replies, index_) <= 1 && links_.all() == asked) co_return;
  }
}

Task<std::vector<pb::Reply>> Recovery::fence_nodes() {
  pb::Request request;
  request.mutable_fence();
  std::vector<Task<pb::Reply>> calls;
  for (const Link& link : links_.all()) {
    calls.push_back(links_.call(link, &PoolLink::writes, request, kFenceTimeout));
  }
  return gather(std::move(calls));
}

// Every acknowledged catalog was on two nodes, so it is enough to be sure of all but one. The same
// question fences them, which leaves an earlier epoch no two nodes to write to.
Task<std::optional<pb::Catalog>> Recovery::poll_nodes() {
  const std::vector<Link> nodes = links_.all();
  const std::vector<pb::Reply> replies = co_await fence_nodes();

  pb::Catalog highest;
  for (const pb::Reply& reply : replies) {
    const pb::Catalog& catalog = reply.fence().catalog();
    if (decode(catalog.number()) > decode(highest.number())) highest = catalog;
  }
  size_t silent = count_unlisted(replies, index_);
  size_t forgetful = 0;
  for (size_t i = 0; i < nodes.size(); ++i) {
    if (!replies[i].has_fence() || replies[i].fence().catching_up()) {
      ++silent;
    } else if (may_have_forgotten(nodes[i]->member.id(), replies[i].fence(), highest)) {
      ++forgetful;
    }
  }
  if (silent + forgetful <= 1) co_return highest;
  if (silent > 0) co_return std::nullopt;

  rare_path<"recovery: the newest catalog may be gone">();
  spdlog::error(
      "two pool nodes lost their disks together, so no pool page can be shown to be current");
  co_return pb::Catalog();
}

Task<Done> Recovery::adopt(const pb::Catalog::Segment& listed) {
  if (listed.current().find_first_not_of('\0') == Bytes::npos) co_return {};
  const SegmentHandle handle = index_.segments().by_name().at(decode(listed.name()));
  const auto owners = co_await read_summary(reader_, handle, index_.segments().at(handle), kNever);
  if (!owners) {
    rare_path<"recovery: a listed segment is gone">();
    co_return {};
  }
  for (const auto& [ref, entry] : *owners) {
    VmState* vm = index_.find(ref.vm);
    if (vm && test_bit(listed.current(), entry.place.slot())) stage_.place(*vm, ref.page, entry);
  }
  co_return {};
}

}  // namespace tierswap
