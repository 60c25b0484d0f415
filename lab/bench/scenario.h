// A benchmark as its TOML file describes it. workloads/README.md explains the keys.
#pragma once

#include <filesystem>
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
  Duration start{};
  Duration stagger{};
  double speed = 1;
  // For so long, each of a host's guests in turn runs at `busy_speed`. It may be zero.
  Duration turn{};
  double busy_speed = 0;
  bool loop = false;
  bool warm = false;
  bool warm_by_recency = false;
  uint64_t scatter_seed = 0;  // Zero leaves the pages as they were recorded.
  Duration backup_period{};   // Zero for no backups. This and the next are in scenario time.
  Duration backup_length{};
  bool accessed_bits = true;  // Older scenarios set it. It has no effect.
};

struct PlannedFault {
  enum class Kind : uint8_t { kill, pause, cut, wipe, rollback };

  Kind kind{};
  std::string target;              // As written.
  std::vector<std::string> nodes;  // The processes that it means.
  Duration at{};
  Duration lasts{};

  bool loses_disk() const { return kind == Kind::wipe || kind == Kind::rollback; }
  bool kills() const { return kind == Kind::kill || loses_disk(); }
};

std::string_view name_of(PlannedFault::Kind kind);

struct Scenario {
  std::string name;
  uint64_t seed = 1;
  Duration duration{};
  Duration warmup{};
  ClusterPlan cluster;  // Its `overbook` is zero unless the file sets it.
  std::vector<GuestGroup> groups;
  std::vector<PlannedFault> faults;

  bool shares_memory() const { return cluster.sharing == "all"; }
};

// How the command line may vary a scenario.
struct Variation {
  std::string limits = "fixed";  // Or "shared".
  double overcommit = 0;  // Each guest's memory over its `resident`. Zero keeps the file's sizes.
};

// An error names the file and the line, and says what to change.
Result<Scenario> load_scenario(const std::filesystem::path& path, const Variation& variation = {});

// "host/0", ..., "pool/0", ..., "etcd/0", ...
std::vector<std::string> node_names(const ClusterPlan& plan);

}  // namespace tierswap
