// A pool node: a store of segments, and the capacity manager in front of it. This class owns all
// the parts in src/pool, starts them in order, and passes requests to them.
//
// Only its event loop changes a pool node's state, so that can change under a coroutine only while
// the coroutine waits. The connections' threads do what needs no such state (precheck.h), and
// answer short reads (pool/store/segment_reader.h).
#pragma once

#include "base/task.h"
#include "format/catalog_update.h"
#include "format/messages.pb.h"
#include "io/machine.h"
#include "journal/journal.h"
#include "pool/repair/tuning.h"
#include "pool/witness/pool_machine.h"

namespace tierswap {

struct Precheck;

struct PoolNodeOptions {
  std::string cluster;  // The cluster's name, which marks its disks.
  PoolNodeId id{};
  std::string listen;
  std::string advertise;       // The address that others dial.
  uint64_t acts_as_bytes = 0;  // See PoolNodeConfig::nvm_acts_as.
  Duration repair_after = tuning::kRepairAfter;
  Duration scrub_interval = tuning::kScrubInterval;
  uint64_t min_copy_bytes_per_second = tuning::kMinCopyBytesPerSecond;
  uint32_t catalog_part_segments = kSegmentsPerCatalogPart;
  // Its certificate, and a check that the one which etcd lists for its number is no other node's.
  std::string certificate;
  // That gets etcd's revocations too, which the node's own list may still lack.
  std::function<Result<>(const std::string& listed, const std::string& revocations)> check_number;
  // Sees each request first, and returns nothing unless it is about the daemon's key files.
  std::function<std::optional<pb::Reply>(const std::string& caller, const pb::Request&)>
      answer_about_keys{};
  PoolMachine runs_on{};
};

// What it takes to open the node's disk.
Journal::Options journal_options(const PoolNodeOptions& options, uint64_t nvm_bytes);

class PoolNode {
 public:
  PoolNode(Machine machine, PoolNodeOptions options);
  ~PoolNode();

  // Recovers, joins the pool, and returns when it takes every request. It serves reads earlier, as
  // soon as it has replayed its journal. Fails only on what an operator must mend.
  Task<Result<>> start();

  // status() may be called at any time.
  pb::PoolNodeStatus status() const;
  pb::HostUsage usage_of(uint32_t host) const;  // Only once it has started.

 private:
  struct Parts;
  class ConnectionHandler;

  Task<pb::Reply> answer(std::string caller, pb::Request request, Precheck checked);

  std::unique_ptr<Parts> parts_;
};

}  // namespace tierswap
