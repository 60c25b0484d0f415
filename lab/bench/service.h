// What the guests swap to: a tierswap cluster, or a peer in its place. It is ready for every guest
// when it is made, and destroying it stops and undoes everything. One thread uses it.
#pragma once

#include <functional>
#include <memory>
#include <optional>
#include <set>

#include "bench/counters.h"
#include "bench/thread_meter.h"
#include "bench/workload.h"
#include "check/history_check.h"

namespace tierswap {

// The cluster at one moment.
struct StatusSample {
  Time time;
  std::array<double, 3> fullness{};                  // By tier, from 0 to 1.
  std::array<uint64_t, Counters::kCounts> counts{};  // Since the start.
  std::set<std::string> not_serving;
  bool two_copies = false;  // Every pool node answered, and none knows of a single copy.
};

struct AppliedFault {
  PlannedFault fault;
  Time began;
  Time ended = kNever;
};

// The most memory that a host was seen to use.
struct HostPeaks {
  uint64_t held_bytes = 0;  // By its paged guests and its DRAM tier together.
  uint64_t daemon_bytes = 0;
};

struct DriveUse {
  double busy = 0;  // A share of the time.
  double read_bytes_per_second = 0;
  double written_bytes_per_second = 0;
  double requests_per_second = 0;
};

// How busy the nodes were from a storm's start until nine tenths of its guests had finished.
struct StormLoad {
  Duration length{};
  std::map<std::string, ThreadLoad> host_threads;  // By name. The cores are those of a mean host.
  double pool_cores = 0;
  // The mean "host" and "pool" drive, or the one "shared" by all nodes.
  std::map<std::string, DriveUse> drives;
};

// What was seen of a service from outside during a run.
struct ServiceRecord {
  Counters measured;
  uint64_t all_refusals = 0;
  std::vector<StatusSample> samples;
  std::vector<AppliedFault> faults;
  std::map<std::string, std::vector<DiskLoss>> losses;  // By guest.
  std::vector<std::string> overruns;
  std::map<uint32_t, HostPeaks> hosts;
  bool measures_guests = false;    // Otherwise HostPeaks leaves their memory out.
  double busiest_pool_thread = 0;  // Its share of a core, while measuring.
  std::optional<StormLoad> storm_load;
  Duration admission{};
  double overbook = 1;
};

class Service {
 public:
  virtual ~Service() = default;

  // Called in the guest's own process.
  virtual Result<std::unique_ptr<Ram>> attach(const GuestSpec& guest, const Contents& contents,
                                              Recorder& recorder) const = 0;

  // Called for each guest when all have attached, and none has started.
  virtual Result<> adopt(const GuestSpec& /*guest*/, pid_t /*process*/) { return {}; }

  // Called just before the clock enters each stage. The guests have been forked by then.
  virtual Result<> prepare_for(RunClock::Stage stage) = 0;
  // Called every few milliseconds while the clock runs. A failure ends the run.
  virtual Result<> poll(const RunClock& /*clock*/) { return {}; }

  // If guests storm, it is called twice: at the start and at the end of StormLoad's period.
  virtual void mark_storm() {}

  // Called once, when the guests are done.
  virtual ServiceRecord finish() = 0;
};

// What every service is made from.
struct ServiceContext {
  const Scenario& scenario;
  const std::vector<GuestSpec>& guests;
  std::filesystem::path directory;  // Empty.
  // To be called often during long work. False means that the user has interrupted the run.
  std::function<bool(const std::string& doing)> progress;
};

inline auto interrupted() { return fail(Code::cancelled, "interrupted"); }

// An NBD guest's memory over the export at `uri`.
Result<std::unique_ptr<Ram>> attach_disk(const std::string& uri, const GuestSpec& guest,
                                         const Contents& contents, Recorder& recorder);

}  // namespace tierswap
