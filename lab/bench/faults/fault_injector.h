// Applies a scenario's faults to a local cluster from outside, on time.
//
// Faults may overlap on a node: it is down, paused or cut off for as long as any fault says so. A
// fault begins by the scenario's clock and lasts by the real one, so none can hold up the warm-up.
#pragma once

#include "bench/faults/partition_network.h"
#include "bench/observer.h"
#include "cli/cluster/local_cluster.h"

namespace tierswap {

class FaultInjector {
 public:
  // `network` may be null if no fault is a cut. The disk copies for rollbacks go under `images`.
  FaultInjector(const std::vector<PlannedFault>& faults, LocalCluster& cluster, Observer& observer,
                const PartitionNetwork* network, std::filesystem::path images);

  // Does the bulk of the copying for rollbacks. Call it before the clock starts.
  Result<> prepare();
  Result<> act(Duration scenario_time);
  Result<> end_all();

  void add_to(ServiceRecord& record) const;

 private:
  struct Planned : AppliedFault {
    bool has_old_disk = false;

    bool is_active() const { return began != kNever && ended == kNever; }
  };

  struct Condition {
    bool down = false;
    bool paused = false;
    bool cut = false;
  };

  Result<> copy_disks(Planned& planned);
  Result<> begin(Planned& planned);
  Result<> end(Planned& planned);
  Condition condition_of(const std::string& node) const;
  Result<> enforce(const std::string& node);
  void signal(const std::string& node, int number) const;
  void note_disk_loss(const std::string& node, const Planned& planned);
  std::filesystem::path image_of(const std::string& node, const Planned& planned) const;

  LocalCluster& cluster_;
  Observer& observer_;
  const PartitionNetwork* network_;
  const std::filesystem::path images_;

  std::vector<Planned> plan_;
  std::set<std::string> cut_;
  std::map<std::string, Time> pool_disk_lost_at_;
  std::map<std::string, std::vector<DiskLoss>> losses_;
};

}  // namespace tierswap
