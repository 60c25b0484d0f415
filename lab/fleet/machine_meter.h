// Says what a whole machine spent its time on, from the kernel's counters. One thread uses it.
#pragma once

#include "bench/report/json.h"
#include "bench/report/tables.h"
#include "bench/thread_meter.h"

namespace tierswap {

struct MachineShares {
  std::string machine;
  // Shares of all its cores, which add up to 1.
  double computing = 0;
  double in_kernel = 0;  // Mostly sending, receiving, and work for the disk.
  double stolen = 0;     // By a hypervisor.
  double awaiting_disk = 0;
  double idle = 0;

  double cores_used = 0;
  double cores_of_benchmark = 0;  // The part that its nodes and generators used.
  double busiest_thread = 0;      // Of any program.
  std::string busiest_thread_name;
  double disk_busy = 0;  // The share of the time in which the busiest disk had a request.
  // A second. The network's are those of the busiest interface.
  double disk_read_bytes = 0;
  double disk_written_bytes = 0;
  double received_bytes = 0;
  double sent_bytes = 0;
};
NLOHMANN_DEFINE_TYPE_NON_INTRUSIVE(MachineShares, machine, computing, in_kernel, stolen,
                                   awaiting_disk, idle, cores_used, cores_of_benchmark,
                                   busiest_thread, busiest_thread_name, disk_busy, disk_read_bytes,
                                   disk_written_bytes, received_bytes, sent_bytes)

Table machine_table(const std::vector<MachineShares>& machines);

class MachineMeter {
 public:
  MachineMeter();  // Begins the measurement.
  MachineShares finish();

 private:
  // The numbers on each line of a file in /proc, by the line's name.
  using Counters = std::map<std::string, std::vector<double>>;
  struct Sample {
    Time at;
    Counters cores;
    Counters disks;
    Counters interfaces;
  };

  Sample sample();

  ThreadMeter threads_;
  const Sample first_;
};

}  // namespace tierswap
