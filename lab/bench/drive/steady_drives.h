// Gives each host and pool node of a local cluster a drive of its own: an NVM file in memory, which
// the library of hooks/ slows to the pace of a DriveModel. The daemons are the shipped ones, with
// direct I/O. It belongs to the thread that starts the cluster, and must outlive the cluster.
#pragma once

#include <filesystem>
#include <map>
#include <memory>

#include "bench/drive/drive_model.h"
#include "cli/cluster/local_cluster.h"

namespace tierswap {

class SteadyDrives {
 public:
  // The drive, in words for a report.
  static std::string describe();

  // Keeps the models in `folder`, and sets the plan's drives to add nothing of their own.
  static Result<SteadyDrives> create(const std::filesystem::path& folder, ClusterPlan& plan);

  // For a node's process, just before its program starts.
  void enter(const LocalNode& node) const;

  // From now on the pool stores only so many bytes a second of each host's, in two copies.
  void limit_pool(double bytes_per_second);

  // By the node's name.
  std::map<std::string, DriveLoad> loads() const;

 private:
  struct Drive {
    std::filesystem::path file;
    std::shared_ptr<DriveModel> model;
  };

  static Result<Drive> make_drive(std::filesystem::path file);

  std::filesystem::path hooks_;
  std::map<std::string, Drive> drives_;
};

}  // namespace tierswap
