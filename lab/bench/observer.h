// Polls a cluster's status from a thread of its own. It keeps totals that survive a daemon's
// restart, and checks every answer, and the guests' memory, against the limits. Any thread may call
// it.
#pragma once

#include <mutex>
#include <optional>
#include <thread>

#include "admin/admin.h"
#include "bench/memory_sampler.h"
#include "bench/service.h"

namespace tierswap {

class Observer {
 public:
  // How many of a VM's pages were in each tier: the larger counts of the last two answers.
  struct Placement {
    Time since;
    uint64_t local_pages = 0;
    uint64_t pool_pages = 0;
  };

  // Waiting longer for a node that a fault has silenced would make the next fault late.
  static constexpr Duration kShortTimeout = 400ms;
  static constexpr Duration kLongTimeout = 5s;

  Observer(Admin& admin, const Scenario& scenario) : admin_(admin), scenario_(scenario) {}

  // Takes a sample now, and returns the totals. A node that does not answer in time is left out.
  Counters sample(Duration timeout);
  // Goes on sampling, as often as the scenario needs.
  void start_sampling();

  // Says which process a node is now, or 0 for none. A new one counts from zero.
  void set_process(const std::string& node, pid_t pid);

  void add_paged_guest(const GuestSpec& guest, pid_t process);

  std::map<std::string, Placement> placements(std::optional<uint32_t> host);
  bool saw_two_copies_since(Time time);

  // Stops sampling.
  ServiceRecord finish();

 private:
  struct Node {
    pid_t pid = 0;
    Counters counted;
    Duration cpu{};
    std::array<uint64_t, 3> used{};
    std::array<uint64_t, 3> capacity{};
    std::array<std::map<std::string, Placement>, 2> vms;  // The last answer, and the one before.
  };

  bool take(Node& node, const pb::HostStatus& status, Time asked);
  bool take(Node& node, const pb::PoolNodeStatus& status, Time asked);
  template <class Status>
  void take_all(const std::string& kind, const std::map<uint32_t, Result<Status>>& answers,
                StatusSample& sample);
  void take_cpu();
  void take_memory(MemorySampler::Sample sample, const ClusterView& view);
  void note_overruns(const std::string& node, const std::vector<Overrun>& overruns);
  std::array<double, 3> fullness() const;

  Admin& admin_;
  const Scenario& scenario_;

  std::mutex mutex_;  // Held across a whole sample, so no answer of a dead process comes late.
  std::map<std::string, Node> nodes_;
  Counters totals_;
  MemorySampler memory_;
  bool has_paged_guests_ = false;
  std::map<uint32_t, HostPeaks> peaks_;
  std::vector<StatusSample> samples_;
  std::map<std::string, std::string> overruns_;  // The first of each, by what overran.
  std::jthread thread_;
};

}  // namespace tierswap
