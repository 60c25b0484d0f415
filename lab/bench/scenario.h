// A benchmark as its TOML file describes it. workloads/README.md explains the keys.
#pragma once

#include <array>
#include <filesystem>
#include <optional>
#include <utility>
#include <vector>

#include "admin/setup/plan.h"
#include "base/result.h"

namespace tierswap {

struct GuestGroup {
  std::vector<uint32_t> hosts;
  uint32_t per_host = 1;
  std::filesystem::path trace;
  std::filesystem::path contents;  // Empty for incompressible pages.
  uint64_t memory = 0;
  uint64_t resident = 0;
  uint64_t quota = 0;
  // What the guest writes at the end of its memory, in a random order, during the warm-up. If that
  // is not zero, its trace begins when the warm-up ends.
  uint64_t old_data = 0;
  Duration start{};
  Duration stagger{};
  double speed = 1;
  // For so long, each of a host's guests in turn runs at `busy_speed`. It may be zero.
  Duration turn{};
  double busy_speed = 0;
  // The next options are off so that a guest replays its trace as it was recorded. They change the
  // workload, and gain the product nothing.
  //
  // Turn this on to run for longer than the trace. It flatters prefetching: on `servers`, a gain of
  // 8% was wholly due to it (journal/271).
  bool loop = false;
  // Turn this on to measure a guest that has run for long, since one pass is mostly first touches
  // (journal/041 and 043). Its effect alone was not measured.
  bool warm = false;
  // Starts an LRU as if it had always run. It is off so that older scenarios are unchanged, and its
  // effect was not measured (journal/235). Turn it on with `warm` in a new scenario.
  bool warm_by_recency = false;
  // A warm guest enters its trace between these two, in trace time. Set them to leave it a past to
  // be warmed from, and enough of the trace to last without a loop.
  Duration enter_after{};
  std::optional<Duration> enter_before;
  // Renumbers the pages at random, unless it is zero. Set it for the worst case of prefetching by
  // address, which then fetches nothing (journal/235 and 271).
  uint64_t scatter_seed = 0;
  // Zero for no backups. Set it to see whether a scan pushes hot pages out: on `servers`, backups
  // double the swap-ins (journal/235). This and the next are in scenario time.
  Duration backup_period{};
  Duration backup_length{};
  bool accessed_bits = true;  // Older scenarios set it. It has no effect.
};

struct PlannedFault {
  enum class Kind : uint8_t { kill, pause, cut, wipe, rollback };

  // For this long after its end, a fault may still make guests wait.
  static constexpr Duration kAftermath = 2s;

  Kind kind{};
  std::string target;              // As written.
  std::vector<std::string> nodes;  // The processes that it means.
  Duration at{};
  Duration lasts{};

  bool loses_disk() const { return kind == Kind::wipe || kind == Kind::rollback; }
  bool kills() const { return kind == Kind::kill || loses_disk(); }
};

std::string_view name_of(PlannedFault::Kind kind);

// What a host's guests may borrow. workloads/README.md describes each.
enum class Limits : uint8_t { fixed, shared, capped };

inline constexpr std::array<const char*, 3> kLimitsNames{"fixed", "shared", "capped"};
inline const char* name_of(Limits limits) { return kLimitsNames.at(std::to_underlying(limits)); }

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  Duration duration{};
  Duration warmup{};
  ClusterPlan cluster;  // Its `overbook` is zero unless the file sets it.
  // Cores that only the pool nodes use, or zero for no such limit. Set it to make the pool the
  // bottleneck, as it is among hundreds of hosts (journal/429).
  uint32_t pool_cores = 0;
  // The swap file of the peers `linux` and `zswap`, or zero for twice the guests' memory.
  uint64_t peer_swap = 0;
  std::vector<GuestGroup> groups;
  std::vector<PlannedFault> faults;
  Limits limits = Limits::fixed;

  bool shares_memory() const { return limits != Limits::fixed; }
  // The DRAM tier and the `resident` of all of that host's guests, started or not.
  uint64_t memory_of_host(uint32_t host) const;
};

// How the command line may vary a scenario.
struct Variation {
  // Or "shared", with which guests lend each other memory. That gave 0.42 of the stall on `steady`,
  // and over 0.9 on `servers` (journal/372). It is off so that each guest has exactly the memory
  // that its scenario gives it. Use "capped" to measure a host with the default `sharing`.
  std::string limits = "fixed";
  double overcommit = 0;  // Each guest's memory over its `resident`. Zero keeps the file's sizes.
  // Direct I/O and no added latency, as on a real drive. It is off so that the files stand in for
  // NVM. Turn it on to measure the machine's own disk, or to compare with Linux (journal/2600).
  bool bare_disk = false;
};

// An error names the file and the line, and says what to change.
Result<Scenario> load_scenario(const std::filesystem::path& path, const Variation& variation = {});

// "host/0", ..., "pool/0", ..., "etcd/0", ...
std::vector<std::string> node_names(const ClusterPlan& plan);

}  // namespace tierswap
