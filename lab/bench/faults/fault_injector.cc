#include "bench/faults/fault_injector.h"

#include <fcntl.h>
#include <fmt/format.h>

#include <algorithm>
#include <csignal>

#include "bench/faults/disk_image.h"

namespace tierswap {
namespace {

constexpr Duration kRollbackAge = 10s;

template <class Action>
Result<> for_each_node(const PlannedFault& fault, Action action) {
  for (const std::string& node : fault.nodes) {
    if (Result<> done = action(node); !done) return done;
  }
  return {};
}

}  // namespace

FaultInjector::FaultInjector(const std::vector<PlannedFault>& faults, LocalCluster& cluster,
                             Observer& observer, const PartitionNetwork* network,
                             std::filesystem::path images)
    : cluster_(cluster), observer_(observer), network_(network), images_(std::move(images)) {
  for (const PlannedFault& fault : faults) plan_.push_back({{.fault = fault, .began = kNever}});
}

std::filesystem::path FaultInjector::image_of(const std::string& node,
                                              const Planned& planned) const {
  const std::string folder = cluster_.find(node)->data.filename();
  return images_ / fmt::format("{}.before-fault-{}", folder, &planned - plan_.data());
}

Result<> FaultInjector::prepare() {
  for (Planned& planned : plan_) {
    if (planned.fault.kind != PlannedFault::Kind::rollback) continue;
    if (auto kept = copy_disks(planned); !kept) return kept;
    planned.has_old_disk = planned.fault.at <= kRollbackAge;
    const Fd folder(open(images_.c_str(), O_RDONLY | O_CLOEXEC));
    syncfs(folder.get());  // Or writing the copies back would weigh on the run.
  }
  return {};
}

// The node is stopped only for the second pass, which has little left to write. The first pass may
// fail when the node deletes a file meanwhile.
Result<> FaultInjector::copy_disks(Planned& planned) {
  planned.has_old_disk = true;
  return for_each_node(planned.fault, [&](const std::string& node) {
    const std::filesystem::path disk = cluster_.find(node)->data;
    std::ignore = update_image(disk, image_of(node, planned));
    signal(node, SIGSTOP);
    const Result<> copied = update_image(disk, image_of(node, planned));
    return copied ? enforce(node) : copied;
  });
}

Result<> FaultInjector::act(Duration scenario_time) {
  Result<> acted;
  for (Planned& planned : plan_) {
    const PlannedFault& fault = planned.fault;
    const bool needs_old_disk = fault.kind == PlannedFault::Kind::rollback && !planned.has_old_disk;
    if (needs_old_disk && scenario_time >= fault.at - kRollbackAge) {
      acted = copy_disks(planned);
    } else if (planned.began == kNever && scenario_time >= fault.at) {
      acted = begin(planned);
    } else if (planned.is_active() && real_now() >= planned.began + fault.lasts) {
      acted = end(planned);
    }
    if (!acted) break;
  }
  return acted;
}

Result<> FaultInjector::end_all() {
  Result<> ended;
  for (Planned& planned : plan_) {
    if (ended && planned.is_active()) ended = end(planned);
  }
  return ended;
}

Result<> FaultInjector::begin(Planned& planned) {
  const PlannedFault& fault = planned.fault;
  if (fault.kills()) observer_.sample(Observer::kShortTimeout);  // Its counters go with it.
  planned.began = real_now();
  auto begun = for_each_node(fault, [&](const std::string& node) { return enforce(node); });
  if (!begun || !fault.loses_disk()) return begun;
  return for_each_node(fault, [&](const std::string& node) {
    note_disk_loss(node, planned);
    const std::filesystem::path disk = cluster_.find(node)->data;
    return fault.kind == PlannedFault::Kind::wipe ? empty_disk(disk)
                                                  : restore_disk(disk, image_of(node, planned));
  });
}

Result<> FaultInjector::end(Planned& planned) {
  planned.ended = real_now();
  return for_each_node(planned.fault, [&](const std::string& node) { return enforce(node); });
}

FaultInjector::Condition FaultInjector::condition_of(const std::string& node) const {
  Condition condition;
  for (const Planned& planned : plan_) {
    const PlannedFault& fault = planned.fault;
    if (!planned.is_active() || std::ranges::count(fault.nodes, node) == 0) continue;
    condition.down |= fault.kills();
    condition.paused |= fault.kind == PlannedFault::Kind::pause;
    condition.cut |= fault.kind == PlannedFault::Kind::cut;
  }
  return condition;
}

Result<> FaultInjector::enforce(const std::string& node) {
  const Condition wanted = condition_of(node);
  const bool cut_changes = wanted.cut ? cut_.insert(node).second : cut_.erase(node) > 0;
  if (cut_changes) {
    if (auto switched = network_->set_cut(node, wanted.cut); !switched) return switched;
  }
  if (wanted.down != (cluster_.find(node)->pid == 0)) {
    if (wanted.down) {
      cluster_.kill(node);
    } else if (auto restarted = cluster_.restart(node); !restarted) {
      return restarted;
    }
    observer_.set_process(node, cluster_.find(node)->pid);
  }
  signal(node, wanted.paused ? SIGSTOP : SIGCONT);
  return {};
}

void FaultInjector::signal(const std::string& node, int number) const {
  if (const pid_t pid = cluster_.find(node)->pid; pid != 0) kill(pid, number);
}

// A host's disk holds the only copy of its local pages. A pool page has two copies, so it may be
// lost only if a second pool disk is lost before the first has been repaired.
void FaultInjector::note_disk_loss(const std::string& node, const Planned& planned) {
  const Time now = real_now();
  if (node.starts_with("host/")) {
    for (const auto& [vm, pages] : observer_.placements(std::stoul(node.substr(5)))) {
      losses_[vm].push_back({pages.since, now, pages.local_pages});
    }
  }
  if (!node.starts_with("pool/")) return;
  pool_disk_lost_at_[node] = planned.began;
  const bool second_loss = std::ranges::any_of(pool_disk_lost_at_, [&](const auto& other) {
    return other.first != node && !observer_.saw_two_copies_since(other.second);
  });
  if (!second_loss) return;
  for (const auto& [vm, pages] : observer_.placements(std::nullopt)) {
    losses_[vm].push_back({pages.since, now, pages.pool_pages});
  }
}

void FaultInjector::add_to(ServiceRecord& record) const {
  for (const AppliedFault& applied : plan_) {
    if (applied.began != kNever) record.faults.push_back(applied);
  }
  std::ranges::sort(record.faults, {}, &AppliedFault::began);
  record.losses = losses_;
}

}  // namespace tierswap
