// Rebuilds the VMs' page tables during a replay, on the loop's workers. The index owns one until
// the replay reaches its last commits, and only the shard's loop may use it.
//
// The changes to one VM's pages depend on no other VM's, so each VM has a queue that one worker at
// a time applies. What VMs have in common is the live bytes of extents and segments. Those are not
// kept up to date, but counted once, from the finished tables. So a change may also refer to a
// segment whose piece of the checkpoint is still to come.
#pragma once

#include "format/host.pb.h"
#include "host/index/segment_table.h"
#include "host/index/vm_state.h"

namespace tierswap {

struct LoadedVm {
  PageTable table;
  std::multimap<PageNo, PageEntry> fallbacks;
  bool is_memory = false;  // By the versions of its pages.

  // These leave the fallbacks out.
  uint64_t local_pages = 0;
  uint64_t pool_pages = 0;
  std::vector<uint32_t> bytes_by_extent;
};

class TableLoader {
 public:
  explicit TableLoader(Loop& loop) : loop_(loop), progress_(loop) {}

  void add_vm(const VmState& vm);
  void remove_vm(VmId id) { loads_.erase(id); }
  void keep_only_local_pages(VmId id);
  // Queues a change that does nothing but place pages, without parsing it. False for any other.
  bool try_queue(ByteView encoded);
  // Queues the parts of the change that concern pages.
  void queue(const pb::HostChange& change);

  // Returns once at most this many bytes of changes wait for a worker. With none, all are applied.
  Task<> await_backlog(uint64_t max_bytes);
  // Of the changes that have been applied.
  uint64_t entries(VmId id) const { return loads_.at(id)->entries; }

  // Also gives the segments their live bytes and current slots.
  Task<std::map<VmId, LoadedVm>> finish(SegmentTable& segments);

 private:
  // A job shares it, since the VM may be removed or the node stopped meanwhile.
  struct Load {
    LoadedVm vm;  // Only the job may use it while one runs.
    bool has_job = false;
    uint64_t entries = 0;
    // Encoded changes, which a parser merges if they are joined. A change that does more than place
    // pages ends its element, so that no later page is placed before it.
    std::vector<Bytes> queue{1};
    uint64_t queued_bytes = 0;
  };

  void queue(VmId id, ByteView encoded, bool only_places);
  Task<> apply_queue(std::shared_ptr<Load> load);

  Loop& loop_;
  std::map<VmId, std::shared_ptr<Load>> loads_;
  uint64_t backlog_bytes_ = 0;  // Of the VMs that have a job.
  Signal progress_;
  Scope jobs_;
};

}  // namespace tierswap
