// Records in etcd which pool slots a catalog has omitted for a change that was then not made.
//
// Such a catalog may be in the pool whether or not the shard has heard so, and a recovery that used
// it would take those pages for overwritten. While the pool is unreachable no later catalog can
// correct that, so etcd holds the correction: a recovery that finds no later catalog adds the slots
// back.
//
// An entry never becomes false, because its page changes only after a later catalog is on two
// nodes. Entries are erased only to keep etcd small. The log belongs to the shard's loop.
#pragma once

#include "format/catalog.pb.h"
#include "format/refusal.h"
#include "host/index/vm_state.h"
#include "io/rollback_marker.h"
#include "io/signal.h"
#include "registry/registry.h"

namespace tierswap {

class RefusalLog {
 public:
  RefusalLog(Loop& loop, Registry registry, OwnerId owner);

  // The publisher reports each catalog when it makes it, and again when two nodes have it.
  void note_made(Serial catalog) { last_made_ = catalog; }
  void note_acknowledged(Serial catalog);

  // The slot is current, although the catalogs made so far may omit it. They may also be from
  // before the refill that put its page there, so the entry has the segment's present generation.
  void add(SlotName slot, Serial generation, PageRef page, Version version);
  // Adds the VM's pages whose slots still wait for a later catalog or for etcd.
  void add_unrestored(VmId vm, std::set<PageNo>& pages) const;
  void count_unrestored(RollbackMarker::Unlisted& bounds) const;
  // Returns once none of the slots waits for a later catalog or for etcd. There is no time limit.
  Task<> await_restored(std::vector<SlotName> slots);

 private:
  struct Unwritten {
    RefusalEntry entry;
    PageRef page;
  };

  Task<> write_loop();
  Task<> erase_loop();

  Loop& loop_;
  Registry registry_;
  OwnerId owner_;
  Serial last_made_;
  Serial acknowledged_;
  std::map<SlotName, Unwritten> unwritten_;
  uint64_t writes_begun_ = 0;
  bool etcd_may_have_entries_ = true;  // At first, those of an earlier run.
  Signal changed_;
  Scope scope_;
};

std::vector<RefusalEntry> entries_of(const pb::RefusalRecord& record);

// The entries whose slots apply_refusals() would add.
std::vector<RefusalEntry> omitted_slots(const pb::RefusalRecord& record,
                                        const pb::Catalog& catalog);
// Adds to a recovered catalog the slots that the record shows to be current.
void apply_refusals(const pb::RefusalRecord& record, pb::Catalog& catalog);

}  // namespace tierswap
