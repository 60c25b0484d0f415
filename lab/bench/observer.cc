#include "bench/observer.h"

#include <fmt/format.h>

#include <algorithm>
#include <condition_variable>
#include <future>

#include "registry/names.h"

namespace tierswap {
namespace {

// Between samples of the status, the guests' memory alone is sampled this often.
constexpr Duration kMemoryInterval = 100ms;
// While the hosts are being asked about their DRAM tiers, the guests are read this often.
constexpr Duration kMemoryRereadInterval = 10ms;

}  // namespace

// A sample costs each node a handshake, so they are frequent only where faults must be timed.
void Observer::start_sampling() {
  const Duration interval = scenario_.faults.empty() ? 1s : 200ms;
  const Duration timeout = scenario_.faults.empty() ? kLongTimeout : kShortTimeout;
  thread_ = std::jthread([=, this](const std::stop_token& stop) {
    std::mutex alone;
    std::unique_lock lock(alone);
    std::condition_variable_any stopped;
    const auto is_stopped = [&] { return stop.stop_requested(); };
    for (int64_t round = 1; !stopped.wait_for(lock, stop, kMemoryInterval, is_stopped); ++round) {
      if (round % (interval / kMemoryInterval) == 0) {
        sample(timeout);
      } else {
        const std::scoped_lock sampling(mutex_);
        take_memory(memory_.sample([] { return true; }), {});
      }
    }
  });
}

Counters Observer::sample(Duration timeout) {
  const std::scoped_lock lock(mutex_);
  StatusSample sample{.time = real_now()};
  std::future<ClusterView> answers;
  MemorySampler::Sample memory = memory_.sample([&] {
    if (!answers.valid()) {
      answers = std::async(std::launch::async, [&] { return admin_.view(timeout); });
    }
    return answers.wait_for(kMemoryRereadInterval) == std::future_status::ready;
  });
  const ClusterView view = answers.get();
  take_memory(std::move(memory), view);
  take_all("host", view.hosts, sample);
  take_all("pool", view.pool_nodes, sample);
  take_cpu();
  for (const auto& [id, answer] : view.etcd_members) {
    if (!answer) sample.not_serving.insert(fmt::format("etcd/{}", id));
  }
  sample.two_copies = std::ranges::all_of(view.pool_nodes, [](const auto& node) {
    return node.second && node.second->caught_up() && node.second->single_copy_bytes() == 0;
  });
  sample.fullness = fullness();
  sample.counts = totals_.counts;
  samples_.push_back(std::move(sample));
  return totals_;
}

template <class Status>
void Observer::take_all(const std::string& kind, const std::map<uint32_t, Result<Status>>& answers,
                        StatusSample& sample) {
  for (const auto& [id, answer] : answers) {
    const std::string name = fmt::format("{}/{}", kind, id);
    Node& node = nodes_[name];
    if (!answer || !take(node, *answer, sample.time)) sample.not_serving.insert(name);
    if (!answer) continue;

    const Counters counted = counters_of(*answer);
    totals_ += counted.since(std::exchange(node.counted, counted));
    note_overruns(name, check_limits(*answer));
  }
}

void Observer::note_overruns(const std::string& node, const std::vector<Overrun>& overruns) {
  for (const Overrun& overrun : overruns) {
    overruns_.try_emplace(node + overrun.what,
                          fmt::format("on {}, {} reached {} bytes, over its limit of {}", node,
                                      overrun.what, overrun.bytes, overrun.limit));
  }
}

// The DRAM tier of a host that has not answered counts as empty.
void Observer::take_memory(MemorySampler::Sample sample, const ClusterView& view) {
  for (const auto& [id, answer] : view.hosts) {
    const std::string name = fmt::format("host/{}", id);
    peaks_[id].daemon_bytes = std::max(peaks_[id].daemon_bytes, peak_rss_of(nodes_[name].pid));
    if (!answer) continue;
    sample[id].tier_held_bytes += answer->shard().dram().used_bytes();
  }
  for (auto& [id, host] : sample) {
    host.is_shared = scenario_.shares_memory();
    if (scenario_.limits == Limits::capped) host.cap_bytes = scenario_.memory_of_host(id);
    host.tier_entitled_bytes = scenario_.cluster.host_dram;
    peaks_[id].held_bytes = std::max(peaks_[id].held_bytes, host.held_bytes());
    note_overruns(fmt::format("host/{}", id), check_memory(host));
  }
}

// Each returns whether the node serves.
bool Observer::take(Node& node, const pb::HostStatus& status, Time asked) {
  if (!status.shard().serving()) return false;
  node.used = node.capacity = {};
  node.vms[1] = std::exchange(node.vms[0], {});
  const pb::ShardStatus& shard = status.shard();
  for (size_t index = 0; const auto* tier : {&shard.dram(), &shard.local()}) {
    node.used[index] += tier->used_bytes();
    node.capacity[index++] += tier->capacity_bytes();
  }
  for (const pb::VmStatus& vm : shard.vms()) {
    node.vms[0][vm.spec().name()] = {asked, vm.local_pages(), vm.pool_pages()};
  }
  return true;
}

bool Observer::take(Node& node, const pb::PoolNodeStatus& status, Time /*asked*/) {
  node.used = {0, 0, status.used_bytes()};
  node.capacity = {0, 0, status.capacity_bytes()};
  return status.caught_up();
}

void Observer::take_cpu() {
  for (auto& [name, node] : nodes_) {
    const Duration cpu = std::max(node.cpu, cpu_time_of(node.pid));
    const Duration more = cpu - std::exchange(node.cpu, cpu);
    totals_.counts[Counters::cpu_ns] += more.count();
    if (node_named(name)) totals_.counts[Counters::pool_cpu_ns] += more.count();
  }
}

std::array<double, 3> Observer::fullness() const {
  std::array<double, 3> shares{};
  for (size_t tier = 0; tier < shares.size(); ++tier) {
    double capacity = 0;
    for (const auto& [name, node] : nodes_) {
      shares[tier] += static_cast<double>(node.used[tier]);
      capacity += static_cast<double>(node.capacity[tier]);
    }
    shares[tier] /= std::max(capacity, 1.0);
  }
  return shares;
}

void Observer::set_process(const std::string& name, pid_t pid) {
  const std::scoped_lock lock(mutex_);
  Node& node = nodes_[name];
  node.pid = pid;
  if (pid != 0) return;
  node.counted = {};
  node.cpu = {};
}

void Observer::add_paged_guest(const GuestSpec& guest, pid_t process) {
  const std::scoped_lock lock(mutex_);
  memory_.add(guest, process);
  has_paged_guests_ = true;
}

std::map<std::string, Observer::Placement> Observer::placements(std::optional<uint32_t> host) {
  const std::scoped_lock lock(mutex_);
  std::map<std::string, Placement> lately;
  for (const auto& [name, node] : nodes_) {
    if (host && name != fmt::format("host/{}", *host)) continue;
    for (const auto& answer : node.vms) {
      for (const auto& [vm, seen] : answer) {
        Placement& most = lately[vm];
        most = {seen.since, std::max(most.local_pages, seen.local_pages),
                std::max(most.pool_pages, seen.pool_pages)};
      }
    }
  }
  return lately;
}

bool Observer::saw_two_copies_since(Time time) {
  const std::scoped_lock lock(mutex_);
  return std::ranges::any_of(samples_, [&](const StatusSample& sample) {
    return sample.time >= time && sample.two_copies;
  });
}

ServiceRecord Observer::finish() {
  thread_ = {};
  ServiceRecord record{.all_refusals = sample(kLongTimeout).counts[Counters::refused]};
  record.samples = std::move(samples_);
  record.hosts = peaks_;
  record.measures_guests = has_paged_guests_;
  for (const auto& [what, overrun] : overruns_) record.overruns.push_back(overrun);
  return record;
}

}  // namespace tierswap
