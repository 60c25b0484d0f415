#include "admin/health.h"

#include <fmt/format.h>

#include <algorithm>
#include <set>

#include "admin/tuning.h"
#include "base/address.h"
#include "base/limits.h"
#include "base/size.h"
#include "registry/registry.h"

namespace tierswap {
namespace {

struct ProblemKind {
  const char* code;
  const char* advice;
  bool critical = false;
};

constexpr ProblemKind kEtcdDown{"ETCD_DOWN",
                                "Start it, or let it catch up. Running guests do not need etcd "
                                "while the pool is whole, if it has three nodes or more.",
                                true};
constexpr ProblemKind kEtcdFull{
    "ETCD_DOWN",
    "Compact it, and clear its alarm; see the runbook. That does not happen by itself.", true};
constexpr ProblemKind kPoolNodeDown{
    "POOL_NODE_DOWN",
    "Start it, or repair its network. The other copies serve meanwhile. If "
    "it is dead for good, see `tierswap pool rm`.",
    true};
constexpr ProblemKind kPoolNodeBehind{
    "POOL_NODE_CATCHING_UP", "Keep the other pool nodes and etcd running until it is done.", true};
constexpr ProblemKind kPoolDiskFailed{
    "POOL_DISK_FAILED",
    "Stop the node and replace its disk. The other copies serve meanwhile, and are repaired.",
    true};
constexpr ProblemKind kPoolDiskSlow{
    "POOL_DISK_SLOW", "Check its drive, or empty the node with `tierswap pool drain`."};
constexpr ProblemKind kHostDown{
    "HOST_DOWN",
    "Start it, or repair its network. Its guests wait for it. If it is dead for "
    "good, see `tierswap host rm`.",
    true};
constexpr ProblemKind kHostDiskFailed{
    "HOST_DISK_FAILED", "Mend the drive, or move the host's VMs away. It admits none meanwhile.",
    true};
constexpr ProblemKind kHostRecovering{
    "HOST_RECOVERING",
    "Bring back what it waits for, or retire a dead pool node with `tierswap pool rm`.", true};
constexpr ProblemKind kEtcdRestored{
    "ETCD_RESTORED",
    "Start every pool node, or retire a dead one with `tierswap pool rm`. Until then, writes need "
    "more of the pool, and a host that reboots waits for an order.",
    true};
constexpr ProblemKind kNoLease{
    "NO_LEASE", "Bring that back. Swap disks wait meanwhile, and paged guests read on.", true};
constexpr ProblemKind kOutOfQuota{"OUT_OF_QUOTA", "Raise it with `tierswap vm set --quota`.", true};
constexpr ProblemKind kOutOfRoom{
    "OUT_OF_ROOM",
    "Local NVM is full, and the pool is full or too slow. Add a pool node, or move VMs away.",
    true};
constexpr ProblemKind kOutOfRoomOnBadDisk{
    kOutOfRoom.code,
    "Local NVM is full, and pages that do not read right cannot leave it. Check the host's disk "
    "first, and then whether the pool is full.",
    true};
constexpr ProblemKind kWaitingForPool{"WAITING_FOR_POOL",
                                      "Bring back the pool nodes, or the network to them.", true};
constexpr ProblemKind kNoThirdRecord{
    "NO_THIRD_RECORD",
    "Bring back etcd, or the other pool nodes. Reads go on, and new pages stay on the host.", true};
constexpr ProblemKind kGuestCutOff{
    "GUEST_CUT_OFF", "Let its hypervisor run, and reach the VM's socket. It waits until then.",
    true};
constexpr ProblemKind kGuestPaused{
    "GUEST_PAUSED", "If the VM is at its quota, raise that. Then resume the guest.", true};
constexpr ProblemKind kPageUnreadable{
    "PAGE_UNREADABLE",
    "Mend the disk that holds it, or mount the right one if the host has started on another. The "
    "guest goes on once it reads right.",
    true};
constexpr ProblemKind kStalled{"STALLED", "Fix any other problem first; then add what is short.",
                               true};
constexpr ProblemKind kPoolUnreachable{"POOL_UNREACHABLE",
                                       "Repair the network between the host and the pool."};
constexpr ProblemKind kPeerUnheard{"PEER_UNHEARD", "Repair the network between those pool nodes."};
constexpr ProblemKind kNotUnderstood{"NOT_UNDERSTOOD",
                                     "The node acts as if that source were down. Run the release "
                                     "that wrote it, or see the runbook."};
constexpr ProblemKind kPoolUnused{"POOL_UNUSED",
                                  "Once the pool has two nodes, remove `has_pool = false` from the "
                                  "host's config, and restart it."};
constexpr ProblemKind kSingleCopies{"SINGLE_COPIES",
                                    "Stop no other pool node until repair has finished."};
constexpr ProblemKind kSharedMachine{
    "SHARED_MACHINE", "That machine's loss would cost pages. Drain and retire one of the two."};
constexpr ProblemKind kDraining{"DRAINING", "Keep the node running until it has drained."};
constexpr ProblemKind kHostDraining{
    "HOST_DRAINING",
    "Move its VMs away; `tierswap host drain` lists them. Then retire it, or cancel the drain."};
constexpr ProblemKind kPoolFilling{"POOL_FILLING",
                                   "Add a node with `tierswap pool add`, or remove VMs."};
constexpr ProblemKind kHostFilling{"HOST_FILLING",
                                   "Give the pool room, or move VMs to another host."};
constexpr ProblemKind kRefusals{
    "REFUSALS", "Compare use with quota in `tierswap vm ls`, and check the pool's room."};
constexpr ProblemKind kPagesLost{
    "PAGES_LOST",
    "Replace the disk that failed. End the guests that were affected, free every page of their "
    "swap disks as the runbook says, and start them again."};
constexpr ProblemKind kCorruption{"CORRUPTION",
                                  "Check the node's media, and replace them if the count grows."};
constexpr ProblemKind kMemoryOverpromised{
    "MEMORY_OVERPROMISED",
    "Move VMs away, as `tierswap host advise` says, or raise the host's cap."};
constexpr ProblemKind kThrashing{
    "THRASHING", "See `tierswap host advise`, or limit it with `tierswap vm set --swap-rate`."};
constexpr ProblemKind kNumaSpill{
    "NUMA_SPILL",
    "It may run slower there. Bind guests more evenly, and then migrate or restart it."};
constexpr ProblemKind kWriteBudgetSpent{
    "WRITE_BUDGET_SPENT",
    "Give those VMs more memory, or move one away, or raise the host's `write_budget`."};
constexpr ProblemKind kNoPaging{
    "NO_PAGING",
    "For paged RAM, restart it with CAP_BPF and CAP_PERFMON, as root has. Swap disks work."};
constexpr ProblemKind kGuestsUnbounded{
    kNoPaging.code,
    "Restart it with CAP_BPF and CAP_PERFMON, as root has, before the host runs out of memory.",
    true};
constexpr ProblemKind kSlowEvictions{
    "SLOW_EVICTIONS",
    "Give it CAP_BPF and CAP_PERFMON, on a kernel that has BTF and allows BPF. Until then, keep "
    "busy real-time threads off this host."};
constexpr ProblemKind kPinsIgnored{
    "PINS_IGNORED", "Write into no guest's RAM from outside, or run this trial as root."};
constexpr ProblemKind kStalling{"STALLING",
                                "Fix any other problem first; then give those guests more memory."};
constexpr ProblemKind kWear{"WEAR", "Give the host more NVM, or its busiest guests more memory."};
constexpr ProblemKind kCertificateExpiring{"CERTIFICATE_EXPIRING",
                                           "Run `tierswap keys renew`. No guest has to stop."};
constexpr ProblemKind kEtcdCertificateExpiring{
    "CERTIFICATE_EXPIRING", "Renew it with the external etcd's own authority; see the runbook."};

struct StallAdvice {
  pb::StallCause cause;
  const char* resource;
  const char* remedy;
};

constexpr std::array<StallAdvice, 3> kStallCauses{{
    {pb::FREE_SPACE, "free space", "the pool is full, or takes pages too slowly"},
    {pb::HOST_SPEED, "host speed", "its disk or its cores are too busy"},
    {pb::POOL_SPEED, "pool speed", "the pool's disks, cores or links are too busy"},
}};

bool exceeds(uint64_t part, double share, uint64_t whole) {
  return static_cast<double>(part) > share * static_cast<double>(whole);
}

std::string names_of(const auto& pool_nodes) {
  std::vector<std::string> names;
  for (const uint32_t id : pool_nodes) names.push_back(node_name(PoolNodeId{id}));
  return fmt::format("{}", fmt::join(names, ", "));
}

// Null if that pool node has not answered.
const pb::PoolNodeStatus* status_of(const ClusterView& view, uint32_t id) {
  const auto found = view.pool_nodes.find(id);
  return found != view.pool_nodes.end() && found->second ? &*found->second : nullptr;
}

class ProblemFinder {
 public:
  explicit ProblemFinder(const ClusterView& view) {
    for (const auto& [id, answer] : view.etcd_members) {
      node_ = fmt::format("etcd/{}", id);
      if (!answer)
        report(failed_with(answer, Code::no_space) ? kEtcdFull : kEtcdDown, answer.error().message);
    }
    for (const auto& [id, answer] : view.pool_nodes) {
      node_ = node_name(PoolNodeId{id});
      answer ? examine(view, *answer) : report(kPoolNodeDown, answer.error().message);
      if (answer && answer->state() == pb::PoolMember::ACTIVE) active_pool_nodes_.insert(id);
    }
    examine_machines(view);
    for (const auto& [id, answer] : view.hosts) {
      node_ = host_name(id);
      if (!answer) {
        report(kHostDown, answer.error().message);
        continue;
      }
      examine(*answer);
    }
    for (const auto& [holder, left] : view.certificate_lifetimes) {
      node_ = holder;
      if (left >= kCertificateWarningTime) continue;
      const bool is_external = view.has_external_etcd && holder.starts_with("etcd");
      report(
          is_external ? kEtcdCertificateExpiring : kCertificateExpiring,
          left.count() < 0 ? "it has expired" : fmt::format("it expires in {} days", left.count()));
    }
  }

  std::vector<Problem> problems;

 private:
  void report(const ProblemKind& kind, std::string detail) {
    problems.push_back({kind.code, node_, std::move(detail), kind.advice, kind.critical});
  }

  void count(const ProblemKind& kind, uint64_t times, const char* what) {
    if (times > 0)
      report(kind, fmt::format("{} {} in the last {} minutes", times, what, kRecentWindow / 1min));
  }

  void examine(const pb::RecentCounters& recent) {
    count(kRefusals, recent.refused(), "swap-outs refused");
    count(kPagesLost, recent.lost_reads(), "reads of lost pages");
    count(kCorruption, recent.corruptions(), "checksum failures");
    if (recent.pingpong_bytes() >= tuning::kWearMinPingPongBytes &&
        exceeds(recent.pingpong_bytes(), tuning::kWearPingPongShare, recent.nvm_written_bytes())) {
      report(kWear, format_size(recent.pingpong_bytes()) +
                        " recently written to move pages back and forth");
    }
  }

  void report_waiting(const pb::ShardStatus& shard) {
    report(shard.serving() ? kNoLease : kHostRecovering, "waiting for " + shard.waiting_for());
    if (shard.remedy() == pb::NO_REMEDY) return;
    const auto command_for = [this](pb::Remedy remedy) {
      return fmt::format("`tierswap host {} {}`", verb_for(remedy),
                         node_.substr(node_.find('/') + 1));
    };
    std::string commands = command_for(shard.remedy());
    if (shard.other_remedy() != pb::NO_REMEDY)
      commands += " or " + command_for(shard.other_remedy());
    std::string& advice = problems.back().advice;
    advice = shard.waiting_for().starts_with("an operator")
                 ? fmt::format("See {}.", commands)
                 : fmt::format("{} If you cannot, see {}.", advice, commands);
  }

  void report_roll_call(const std::string& awaited) {
    if (!awaited.empty())
      report(kEtcdRestored,
             "etcd was restored or has rebooted, and this node still waits for " + awaited);
  }

  void report_blocked(const pb::ShardStatus& shard, pb::Shortage shortage,
                      const ProblemKind& kind) {
    const auto first = std::ranges::find(shard.vms(), shortage, &pb::VmStatus::shortage);
    if (first == shard.vms().end()) return;
    const auto blocked = std::ranges::count(shard.vms(), shortage, &pb::VmStatus::shortage);
    report(kind, fmt::format("{} of its guests blocked or refused, such as {}", blocked,
                             first->spec().name()));
  }

  void report_unreadable(const pb::VmStatus& vm) {
    report(kPageUnreadable, fmt::format("{} waits for page {}, which does not read right",
                                        vm.spec().name(), vm.memory().unreadable_page()));
    problems.back().advice +=
        fmt::format(" To give up, and lose all of its memory, run `tierswap vm rm {} --force`.",
                    vm.spec().name());
  }

  void report_thrashing(const pb::VmStatus& vm) {
    std::string detail =
        fmt::format("{} uses more memory than it has, and waited for {:.0f}% of the last minute",
                    vm.spec().name(), 100 * recent_stall(vm));
    if (vm.stall_cause() == pb::LOCAL_NVM) detail += "; pages that it uses are in the pool";
    if (vm.throttled_by() == pb::SWAP_RATE)
      detail += fmt::format("; it is held to {}/s", format_size(vm.spec().swap_rate_bytes()));
    report(kThrashing, std::move(detail));
  }

  void examine_write_budget(const pb::ShardStatus& shard) {
    std::vector<std::string> slowed;
    for (const pb::VmStatus& vm : shard.vms()) {
      if (vm.throttled_by() == pb::WRITE_BUDGET) slowed.push_back(vm.spec().name());
    }
    if (slowed.empty()) return;
    report(kWriteBudgetSpent, fmt::format("slows {}, to keep to {} a day", fmt::join(slowed, ", "),
                                          format_size(shard.write_budget_bytes())));
  }

  void examine_guests(const pb::ShardStatus& shard) {
    report_blocked(shard, pb::QUOTA, kOutOfQuota);
    report_blocked(shard, pb::ROOM,
                   shard.recent().corruptions() > 0 ? kOutOfRoomOnBadDisk : kOutOfRoom);
    report_blocked(shard, pb::POOL_ACCESS, kWaitingForPool);
    for (const pb::VmStatus& vm : shard.vms()) {
      if (vm.cut_off()) report(kGuestCutOff, vm.spec().name() + " is not attached to the daemon");
      if (vm.is_paused())
        report(kGuestPaused,
               "QEMU has paused the guest of " + vm.spec().name() + " on a disk error");
      if (vm.memory().has_unreadable_page()) report_unreadable(vm);
      if (is_thrashing(vm)) report_thrashing(vm);
    }
    examine_write_budget(shard);
    for (const auto& [cause, resource, remedy] : kStallCauses) {
      const auto first = std::ranges::find(shard.vms(), cause, &pb::VmStatus::stall_cause);
      if (first == shard.vms().end()) continue;
      report(kStalled,
             fmt::format("{} of its guests short of {}, such as {}; {}",
                         std::ranges::count(shard.vms(), cause, &pb::VmStatus::stall_cause),
                         resource, first->spec().name(), remedy));
    }
    if (std::ranges::any_of(shard.vms(), &pb::VmStatus::stall_cause)) return;
    const auto stalling = std::ranges::count_if(
        shard.vms(), [](double stall) { return stall > tuning::kStallingShare; }, recent_stall);
    if (stalling == 0) return;
    const pb::VmStatus& worst = *std::ranges::max_element(shard.vms(), {}, recent_stall);
    report(kStalling, fmt::format("{} of its guests; {} waited for {:.0f}% of the last minute",
                                  stalling, worst.spec().name(), 100 * recent_stall(worst)));
  }

  // A node that is down, or is not caught up itself, has a problem of its own.
  void examine_links(const ClusterView& view, const pb::PoolNodeStatus& node) {
    if (node.has_just_started()) return;
    const auto report_running = [&](const auto& peers, const char* since) {
      std::vector<uint32_t> running;
      for (const uint32_t id : peers) {
        const pb::PoolNodeStatus* peer = status_of(view, id);
        if (peer != nullptr && peer->caught_up() && !peer->has_just_started())
          running.push_back(id);
      }
      if (!running.empty())
        report(kPeerUnheard, fmt::format("has not heard from {} {}", names_of(running), since));
    };
    report_running(node.awaited(), "since its start");
    std::vector<uint32_t> absent(node.absent().begin(), node.absent().end());
    std::erase_if(absent, [&](uint32_t id) {  // The other end has named that link.
      const auto is_this_node = [this](uint32_t it) { return node_name(PoolNodeId{it}) == node_; };
      const pb::PoolNodeStatus* peer = status_of(view, id);
      return peer != nullptr && std::ranges::any_of(peer->awaited(), is_this_node);
    });
    report_running(absent, "for 10 s or more");
  }

  void examine(const ClusterView& view, const pb::PoolNodeStatus& node) {
    for (const std::string& why : node.unusable_evidence()) report(kNotUnderstood, why);
    if (node.caught_up()) {
      examine_links(view, node);
      if (node.disk_is_slow())
        report(kPoolDiskSlow, "its disk takes half a second or more to sync");
    } else {
      report(node.disk_has_failed() ? kPoolDiskFailed : kPoolNodeBehind,
             "waiting for " + node.waiting_for());
    }
    const auto has_damage = [&](const auto& other) {
      return other.second && &*other.second != &node && other.second->damaged_segments() > 0;
    };
    if (node.single_copy_bytes() > 0) {
      report(kSingleCopies, format_size(node.single_copy_bytes()) + " has no second copy");
    } else if (node.disk_has_failed() && std::ranges::any_of(view.pool_nodes, has_damage)) {
      // What it copied while it could not read has the same holes, and so counts as a second copy.
      report(kSingleCopies, "may hold the only good copy of what is damaged on other nodes");
    }
    if (exceeds(node.used_bytes(), tuning::kPoolFillingShare, node.capacity_bytes())) {
      report(kPoolFilling,
             format_size(node.used_bytes()) + " used of " + format_size(node.capacity_bytes()));
    }
    if (node.state() == pb::PoolMember::DRAINING) {
      const std::string why =
          node.waiting_for().empty() ? "" : "; waiting for " + node.waiting_for();
      report(kDraining, format_size(node.used_bytes()) + " left" + why);
    }
    examine(node.recent());
    if (node.damaged_segments() > 0 && node.recent().corruptions() == 0)
      report(kCorruption,
             fmt::format("{} segments could not be repaired", node.damaged_segments()));
  }

  // A trial has all of its nodes on 127.0.0.1.
  void examine_machines(const ClusterView& view) {
    std::map<std::string, uint32_t> first_on;
    for (const auto& [id, address] : view.pool_addresses) {
      const std::string machine = canonical_host(parse_address(address).value_or(Address{}).host);
      if (!active_pool_nodes_.contains(id) || machine == "127.0.0.1") continue;
      const uint32_t first = first_on.try_emplace(machine, id).first->second;
      if (first == id) continue;
      node_ = node_name(PoolNodeId{id});
      report(kSharedMachine,
             fmt::format("runs on {}, as {} does", machine, node_name(PoolNodeId{first})));
    }
  }

  void examine_pin_search(const pb::HostStatus& host) {
    const pb::PinSearchStatus::Way way = host.pin_search().way();
    const std::string cause = "; its daemon " + host.pin_search().why_not_counting();
    const auto is_paged = [](const pb::VmStatus& vm) { return vm.resident_limit_bytes() > 0; };
    if (way == pb::PinSearchStatus::MOVING) {
      report(kSlowEvictions, "finds pins by moving pages, which waits for every core" + cause);
    } else if (way == pb::PinSearchStatus::WAIVED) {
      report(kPinsIgnored, "an eviction can lose what a debugger writes into a guest" + cause);
    } else if (way == pb::PinSearchStatus::NONE &&
               std::ranges::any_of(host.shard().vms(), is_paged)) {
      report(kGuestsUnbounded, "evicts nothing, so its paged guests outgrow their limits" + cause);
    } else if (way == pb::PinSearchStatus::NONE) {
      report(kNoPaging, "refuses paged guests, as it cannot find pins" + cause);
    }
  }

  void examine(const pb::HostStatus& host) {
    examine(host.shard());
    examine_pin_search(host);
    const int vms = host.shard().vms_size();
    if (host.draining())
      report(kHostDraining, fmt::format("{} VM{} left", vms, vms == 1 ? "" : "s"));
  }

  void examine(const pb::ShardStatus& shard) {
    for (const std::string& why : shard.unusable_evidence()) report(kNotUnderstood, why);
    if (!shard.serving()) return report_waiting(shard);
    if (shard.awaits_lease()) report_waiting(shard);
    // Compare ids, not counts, since a host may hear of a drain before or after this view does.
    const auto is_active = [this](uint32_t id) { return active_pool_nodes_.contains(id); };
    const size_t reached = std::ranges::count_if(shard.reachable_pool_nodes(), is_active);
    if (reached < active_pool_nodes_.size()) {
      report(
          shard.joins_no_pool() ? kPoolUnused : kPoolUnreachable,
          fmt::format("reaches {} of {} running pool nodes", reached, active_pool_nodes_.size()));
    }
    report_roll_call(shard.roll_call_waits_for());
    if (!shard.roll_call_waits_for().empty() && shard.roll_call_waits_for() == shard.waiting_for())
      problems.back().advice =
          fmt::format("Its swap disks take no write meanwhile. See `tierswap host trust-disk {}`.",
                      node_.substr(node_.find('/') + 1));
    if (shard.lacks_third_record()) {
      report(kNoThirdRecord,
             "writes to pool pages, and moves to the pool, wait for etcd or more pool nodes");
    }
    if (exceeds(shard.local_record_bytes(), tuning::kHostFillingShare, shard.local_room_bytes())) {
      report(kHostFilling, format_size(shard.local_record_bytes()) + " of pages, with room for " +
                               format_size(shard.local_room_bytes()));
    }
    if (!shard.disk_fault().empty()) report(kHostDiskFailed, "its disk " + shard.disk_fault());
    if (const auto& memory = shard.memory(); memory.promised_bytes() > memory.capacity_bytes()) {
      report(kMemoryOverpromised, fmt::format("its guests need at least {}, and it has {}",
                                              format_size(memory.promised_bytes()),
                                              format_size(memory.capacity_bytes())));
    }
    for (const pb::VmStatus& vm : shard.vms()) {
      if (vm.memory().spilled_bytes() == 0) continue;
      report(kNumaSpill, fmt::format("{} has had {} put outside its NUMA nodes, which were short",
                                     vm.spec().name(), format_size(vm.memory().spilled_bytes())));
    }
    examine(shard.recent());
    examine_guests(shard);
  }

  std::string node_;
  std::set<uint32_t> active_pool_nodes_;  // Only those that answered.
};

}  // namespace

std::vector<Problem> find_problems(const ClusterView& view) {
  std::vector<Problem> problems = ProblemFinder(view).problems;
  std::ranges::sort(problems, {}, [](const Problem& p) {
    return std::tuple(!p.critical, p.code, p.node.size(), p.node);
  });
  return problems;
}

std::string verb_for(pb::Remedy remedy) {
  if (remedy == pb::TRUST_CATALOG) return "trust-catalog";
  return remedy == pb::TRUST_DISK ? "trust-disk" : "discard-pages";
}

bool is_healthy(const std::vector<Problem>& problems) {
  return std::ranges::none_of(problems, &Problem::critical);
}

std::vector<std::string> not_ready(const ClusterView& view) {
  std::vector<std::string> nodes;
  for (const Problem& problem : ProblemFinder(view).problems) {
    const bool is_a_guests = problem.code == kOutOfQuota.code || problem.code == kOutOfRoom.code ||
                             problem.code == kGuestCutOff.code || problem.code == kStalled.code ||
                             problem.code == kPageUnreadable.code ||
                             problem.code == kGuestPaused.code || problem.code == kNoPaging.code;
    const bool blocks_readiness =
        (problem.critical && !is_a_guests) || problem.code == kPoolUnreachable.code;
    if (blocks_readiness && (nodes.empty() || nodes.back() != problem.node))
      nodes.push_back(problem.node);
  }
  // Such a node would go back to catching up, as soon as its link to that peer is up.
  for (const auto& [id, node] : view.pool_nodes) {
    const std::string name = node_name(PoolNodeId{id});
    if (node && !node->awaited().empty() && std::ranges::count(nodes, name) == 0)
      nodes.push_back(name);
  }
  return nodes;
}

std::vector<PlacedVm> vms_in(const ClusterView& view) {
  std::vector<PlacedVm> vms;
  for (const auto& [host, answer] : view.hosts) {
    if (!answer) continue;
    for (const pb::VmStatus& vm : answer->shard().vms()) vms.push_back({host, vm});
  }
  for (const pb::VmSpec& spec : view.unserved_vms) {
    vms.push_back({.host = spec.owner(), .unserved = true});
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
