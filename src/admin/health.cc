#include "admin/health.h"

#include <fmt/core.h>

#include <algorithm>
#include <set>

#include "base/limits.h"
#include "base/size.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

struct Kind {
  const char* code;
  const char* advice;
  bool grave = false;
};

constexpr Kind kEtcdDown{"ETCD_DOWN",
                         "Start it, or let it catch up. Running guests do not need etcd.", true};
constexpr Kind kPoolNodeDown{"POOL_NODE_DOWN",
                             "Start it, or mend its network. The other copies serve meanwhile. If "
                             "it is dead for good, see `tierswap pool rm`.",
                             true};
constexpr Kind kPoolNodeBehind{"POOL_NODE_CATCHING_UP",
                               "Keep the other pool nodes and etcd running until it is done. "
                               "Retire one that is dead for good with `tierswap pool rm`.",
                               true};
constexpr Kind kHostDown{"HOST_DOWN",
                         "Start it, or mend its network. Its guests wait for it. If it is dead for "
                         "good, see `tierswap host rm`.",
                         true};
constexpr Kind kHostRecovering{"HOST_RECOVERING", "Bring back what it waits for.", true};
constexpr Kind kPoolUnreachable{"POOL_UNREACHABLE",
                                "Mend the network between the host and the pool."};
constexpr Kind kSingleCopies{"SINGLE_COPIES", "Stop no other pool node until repair has finished."};
constexpr Kind kDraining{"DRAINING", "Keep the node running until this has gone."};
constexpr Kind kPoolFilling{"POOL_FILLING", "Add a node with `tierswap pool add`, or remove VMs."};
constexpr Kind kHostFilling{"HOST_FILLING", "Give the pool room, or move VMs to another host."};
constexpr Kind kRefusals{"REFUSALS",
                         "Compare use with quota in `tierswap vm ls`, and check the pool's room."};
constexpr Kind kPagesLost{
    "PAGES_LOST", "Restart the guests that were affected, and replace the disk that failed."};
constexpr Kind kCorruption{"CORRUPTION",
                           "Check the node's media, and replace them if the count grows."};
constexpr Kind kStalling{"STALLING",
                         "Mend any other problem first; then give those guests more memory."};
constexpr Kind kWear{"WEAR", "Give the host more NVM, or its busiest guests more memory."};

constexpr double kPoolFullShare = 0.85;
constexpr double kHostFullShare = 0.97;  // Local NVM is meant to run nearly full.
constexpr double kPingPongShare = 0.05;
constexpr uint64_t kLeastPingPong = 1 * kMiB;  // On an idle host, any at all is a large share.
constexpr double kStallShare = 0.05;

bool exceeds(uint64_t part, double share, uint64_t whole) {
  return static_cast<double>(part) > share * static_cast<double>(whole);
}

class Examiner {
 public:
  explicit Examiner(const ClusterView& view) {
    for (const auto& [id, answer] : view.etcd_members) {
      node_ = fmt::format("etcd/{}", id);
      if (!answer) note(kEtcdDown, answer.error().message);
    }
    for (const auto& [id, answer] : view.pool_nodes) {
      node_ = node_name(PoolNodeId{id});
      answer ? examine(*answer) : note(kPoolNodeDown, answer.error().message);
      if (answer && answer->state() == pb::PoolMember::ACTIVE) active_pool_nodes_.insert(id);
    }
    for (const auto& [id, answer] : view.hosts) {
      node_ = host_name(id);
      if (!answer) {
        note(kHostDown, answer.error().message);
        continue;
      }
      for (const pb::ShardStatus& shard : answer->shards()) examine(shard);
    }
  }

  std::vector<Problem> problems;

 private:
  void note(const Kind& kind, std::string detail) {
    problems.push_back({kind.code, node_, std::move(detail), kind.advice, kind.grave});
  }

  void count(const Kind& kind, uint64_t times, const char* what) {
    if (times > 0)
      note(kind, fmt::format("{} {} in the last {} minutes", times, what, kTroubleWindow / 1min));
  }

  void examine(const pb::Troubles& recent) {
    count(kRefusals, recent.refused(), "swap-outs refused");
    count(kPagesLost, recent.lost_reads(), "reads of lost pages");
    count(kCorruption, recent.corruptions(), "failed checks");
    if (recent.pingpong_bytes() >= kLeastPingPong &&
        exceeds(recent.pingpong_bytes(), kPingPongShare, recent.nvm_written_bytes())) {
      note(kWear,
           format_size(recent.pingpong_bytes()) + " lately written to move pages to and fro");
    }
  }

  void note_waiting(const pb::ShardStatus& shard) {
    note(kHostRecovering, "waiting for " + shard.waiting_for());
    if (shard.remedy() == pb::NO_REMEDY) return;
    problems.back().advice +=
        fmt::format(" If you cannot, see `tierswap host {} {}`.", verb_for(shard.remedy()),
                    node_.substr(node_.find('/') + 1));
  }

  void examine_guests(const pb::ShardStatus& shard) {
    const auto stalling = std::ranges::count_if(
        shard.vms(), [](double stall) { return stall > kStallShare; }, recent_stall);
    if (stalling == 0) return;
    const pb::VmStatus& worst = *std::ranges::max_element(shard.vms(), {}, recent_stall);
    note(kStalling, fmt::format("{} of its guests; {} waited for {:.0f}% of the last minute",
                                stalling, worst.spec().name(), 100 * recent_stall(worst)));
  }

  void examine(const pb::PoolNodeStatus& node) {
    if (!node.caught_up()) note(kPoolNodeBehind, "waiting for " + node.waiting_for());
    if (node.single_copy_bytes() > 0)
      note(kSingleCopies, format_size(node.single_copy_bytes()) + " has no second copy");
    if (exceeds(node.used_bytes(), kPoolFullShare, node.capacity_bytes())) {
      note(kPoolFilling,
           format_size(node.used_bytes()) + " used of " + format_size(node.capacity_bytes()));
    }
    if (node.state() == pb::PoolMember::DRAINING)
      note(kDraining, format_size(node.used_bytes()) + " left");
    examine(node.recent());
    if (node.damaged_segments() > 0 && node.recent().corruptions() == 0)
      note(kCorruption, fmt::format("{} segments could not be mended", node.damaged_segments()));
  }

  void examine(const pb::ShardStatus& shard) {
    if (!shard.serving()) return note_waiting(shard);
    // By name, since a host may hear of a drain before this view does, or after.
    const auto is_active = [this](uint32_t id) { return active_pool_nodes_.contains(id); };
    const size_t reached = std::ranges::count_if(shard.reachable_pool_nodes(), is_active);
    if (reached < active_pool_nodes_.size()) {
      note(kPoolUnreachable,
           fmt::format("reaches {} of {} running pool nodes", reached, active_pool_nodes_.size()));
    }
    if (exceeds(shard.local_record_bytes(), kHostFullShare, shard.local_room_bytes())) {
      note(kHostFilling, format_size(shard.local_record_bytes()) + " of pages, with room for " +
                             format_size(shard.local_room_bytes()));
    }
    examine(shard.recent());
    examine_guests(shard);
  }

  std::string node_;
  std::set<uint32_t> active_pool_nodes_;  // That answer.
};

}  // namespace

std::vector<Problem> find_problems(const ClusterView& view) {
  std::vector<Problem> problems = Examiner(view).problems;
  std::ranges::sort(problems, {}, [](const Problem& p) {
    return std::tuple(!p.grave, p.code, p.node.size(), p.node);
  });
  return problems;
}

std::string verb_for(pb::Remedy remedy) {
  return remedy == pb::TRUST_DISK ? "trust-disk" : "discard-pages";
}

bool is_healthy(const std::vector<Problem>& problems) {
  return std::ranges::none_of(problems, &Problem::grave);
}

std::vector<std::string> not_ready(const ClusterView& view) {
  std::vector<std::string> nodes;
  for (const Problem& problem : Examiner(view).problems) {
    const bool holds_up = problem.grave || problem.code == kPoolUnreachable.code;
    if (holds_up && (nodes.empty() || nodes.back() != problem.node)) nodes.push_back(problem.node);
  }
  return nodes;
}

// A guest's waits overlap when it has several processors, or several reads under way.
double recent_stall(const pb::VmStatus& vm) {
  return std::min(1.0, seconds(Duration(vm.recent_wait_ns())) / seconds(kStallWindow));
}

std::vector<PlacedVm> vms_in(const ClusterView& view) {
  std::vector<PlacedVm> vms;
  for (const auto& [host, answer] : view.hosts) {
    if (!answer) continue;
    for (const pb::ShardStatus& shard : answer->shards()) {
      for (const pb::VmStatus& vm : shard.vms()) vms.push_back({host, vm});
    }
  }
  for (const pb::VmSpec& spec : view.silent_vms) {
    vms.push_back({.host = host_of(OwnerId{spec.owner()}), .silent = true});
    *vms.back().status.mutable_spec() = spec;
  }
  std::ranges::sort(vms, {}, &PlacedVm::name);
  return vms;
}

pb::PoolNodeStatus pool_total(const ClusterView& view) {
  pb::PoolNodeStatus sum;
  for (const auto& [id, node] : view.pool_nodes) {
    if (!node) continue;
    sum.set_capacity_bytes(sum.capacity_bytes() + node->capacity_bytes());
    sum.set_granted_bytes(sum.granted_bytes() + node->granted_bytes());
    sum.set_used_bytes(sum.used_bytes() + node->used_bytes());
    sum.set_single_copy_bytes(sum.single_copy_bytes() + node->single_copy_bytes());
  }
  return sum;
}

}  // namespace tierswap
