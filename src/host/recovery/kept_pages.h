// The local pages that a recovery keeps on an old disk: OLD_DISK_KEEPS_A_GUESTS_PAGES in
// lab/spec/ledger.md. They are those of memory guests. Any of them may be stale, but a guest takes
// no version other than the one that it saved. Only the shard's loop may use this.
#pragma once

#include "host/index/index_writer.h"

namespace tierswap {

// Makes `change` the first of a recovery. `vms` are those that the host has by its ledger. Call it
// before the journal takes the new incarnation.
void forget_old_pages(Index& index, const IndexWriter& index_writer,
                      const std::vector<pb::VmSpec>& vms, pb::HostChange& change);

// The catalog's segments that have taken no page since this disk's last commit. A local page is
// newer than another version of it in one of those.
std::set<Serial> find_known_segments(Index& index, const pb::Catalog& catalog);

// The registry may hold a lower quota that never came into force, and that the VM has outgrown.
void raise_quota(pb::HostChange& change, pb::VmSpec vm, uint64_t pages);

// Makes a memory VM's stored pages at those places lost, other than busy ones, and returns how
// many. It lists no drop, so their guest must store nothing while a catalog has them.
Task<uint64_t> lose_pages(IndexWriter& index_writer, VmState& vm,
                          std::function<bool(PageLocation)> is_unwanted);

// Gives up those that the rest of the recovery leaves no place for.
class KeptPages {
 public:
  KeptPages(Index& index, IndexWriter& index_writer) : index_(index), index_writer_(index_writer) {}

  // The extents that must be emptied before the index takes so many more pool pages. In all those
  // may be far more than this disk had.
  std::set<ExtentId> surplus_extents(const Journal& journal, uint64_t nvm_bytes,
                                     uint64_t pool_pages) const;
  Task<> give_up(std::set<ExtentId> extents);
  Task<> give_up_all(VmState& vm);

 private:
  Task<> give_up(VmState& vm, std::function<bool(ExtentId)> is_unwanted);

  Index& index_;
  IndexWriter& index_writer_;
};

}  // namespace tierswap
