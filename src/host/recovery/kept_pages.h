// The local pages that a recovery keeps on an old disk: OLD_DISK_KEEPS_A_GUESTS_PAGES in
// lab/spec/ledger.md. They are those of memory guests. Any of them may be stale, but a guest takes
// no version other than the one that it saved. Where the pool has another version of a page, the
// later one stays, and both do if they have no order (host/index/contenders.h). Only the shard's
// loop may use this.
#pragma once

#include "host/store/local_log.h"

namespace tierswap {

// Makes `change` the first of a recovery. `vms` and `catalog` are the ledger's. Call it before the
// journal takes the new incarnation.
void forget_old_pages(Index& index, const IndexWriter& index_writer,
                      const std::vector<pb::VmSpec>& vms, const pb::Catalog& catalog,
                      pb::HostChange& change);

// How two versions of one VM's page were issued. Each run of the daemon counts up from a random
// point, so only those of one run have an order.
std::partial_ordering order_of(Version one, Version other);

// The registry may hold a lower quota that never came into force, and that the VM has outgrown.
void raise_quota(pb::HostChange& change, pb::VmSpec vm, uint64_t pages);

// Settles each of the VM's contenders that does not stay, and returns when that is durable. `judge`
// is asked while the contender's page is not busy.
enum class Outcome : uint8_t { wins, loses, stays };
Task<> settle_contenders(IndexWriter& index_writer, VmState& vm,
                         std::function<Outcome(const Contender&)> judge);

// Makes room beside them for the index of the pool's pages.
class KeptPages {
 public:
  KeptPages(const Journal& journal, Index& index, IndexWriter& index_writer, LocalLog& local)
      : journal_(journal), index_(index), index_writer_(index_writer), local_(local) {}

  // The extents that must be emptied before the index takes so many more pool pages. In all those
  // may be far more than this disk had.
  std::set<ExtentId> surplus_extents(uint64_t pool_pages) const;
  // Moves records together until no such extent is left, or that gains nothing more.
  Task<> compact(uint64_t pool_pages);
  Task<> give_up(std::set<ExtentId> extents);

 private:
  Task<> give_up(VmState& vm, const std::set<ExtentId>& extents);
  std::map<ExtentId, std::vector<PageRef>> choose_to_evacuate(size_t extents_wanted);
  Task<> evacuate(ExtentId extent, const std::vector<PageRef>& pages);

  const Journal& journal_;
  Index& index_;
  IndexWriter& index_writer_;
  LocalLog& local_;
};

}  // namespace tierswap
