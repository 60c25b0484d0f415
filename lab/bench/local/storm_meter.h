// Measures from outside how busy a local cluster's threads and drives are during a storm. It
// belongs to the thread that runs the benchmark, and what it is given must outlive it.
#pragma once

#include "bench/drive/steady_drives.h"
#include "bench/service.h"

namespace tierswap {

class StormMeter {
 public:
  // Begins the measurement. If there are no steady drives, it watches the disk under `folder`.
  StormMeter(LocalCluster& cluster, const SteadyDrives& drives, std::filesystem::path folder);

  StormLoad finish();

 private:
  // Returns how many hosts there are.
  size_t sample_threads();
  std::map<std::string, DriveLoad> drive_loads() const;

  LocalCluster& cluster_;
  const SteadyDrives& drives_;
  const std::filesystem::path folder_;
  const Time began_ = real_now();
  const std::map<std::string, DriveLoad> first_loads_ = drive_loads();
  ThreadMeter host_threads_;
  ThreadMeter pool_threads_;
};

}  // namespace tierswap
