// Rebuilds the index of a shard that has lost its disk: its VMs from the registry and its manifest,
// and their pages from the pool's newest catalog. An old disk also keeps its memory guests' local
// pages (kept_pages.h). Every other page is lost.
//
// What a recovery does not adopt is deleted afterwards. So while the pool holds pages that it
// cannot list, it waits, until an operator tells it to discard them.
#pragma once

#include "host/pool_client/summary.h"
#include "host/recovery/kept_pages.h"
#include "host/recovery/start_wait.h"
#include "host/store/local_log.h"

namespace tierswap {

// What a start takes over from the ledger.
struct Inheritance {
  pb::Catalog catalog;
  std::set<Version> dropped;  // The catalog may list these, although they are not current.
  bool is_newest = false;     // That is proved, or an operator has accepted it.
  bool is_discarded = false;  // An operator has given up the pages that no guest checks.
  // Only for a recovery.
  pb::Manifest manifest;
  Serial manifest_number;
  std::vector<pb::VmSpec> vms;     // Removed ones included.
  bool has_living_guests = false;  // No reboot or move has ended them.

  std::vector<pb::VmSpec> living_vms() const;
};

Task<Result<std::vector<pb::VmSpec>>> find_vms(Registry registry, OwnerId owner,
                                               const pb::Manifest& manifest);
// Of the pages that it lists, for an operator.
std::string size_of_pages(const pb::Catalog& catalog);

class Recovery {
 public:
  Recovery(Machine machine, Inheritance inheritance, PoolLinks& links, const Journal& journal,
           Index& index, IndexWriter& index_writer, LocalLog& local, uint64_t& corrupt_reads,
           StartWait& wait);

  // It follows forget_old_pages(). What is adopted may be served only after it has been published.
  Task<> run();
  // Instead of run(), for a disk that is current although the host has run on another since. Each
  // page that the pool's catalog lists in the same version takes that place. So does a swap disk's
  // page in any version, since the disk's own write to it was never answered. That is a change, so
  // `on_undone_write` is called before it is appended.
  Task<> find_moved_pages(std::function<void()> on_undone_write);
  // Whether an operator has told it to delete pages.
  bool has_discarded() const { return has_discarded_; }

 private:
  using Listed = std::vector<pb::Catalog::Segment>;
  using Copy = std::pair<PageRef, PageEntry>;
  // The first takes only the copies that displace a kept page, and so makes room.
  enum class Pass : uint8_t { displacing, all };

  Task<pb::Reply> ask(Link link, pb::Request request);
  Task<> add_segments(const pb::Catalog& catalog, pb::HostChange change);
  Task<> adopt_all(Listed segments);
  Task<> make_journal_room(uint64_t pool_pages, std::span<const pb::Catalog::Segment> unadopted);
  Task<std::vector<bool>> adopt_batch(std::span<const pb::Catalog::Segment> segments, Pass pass);
  Task<bool> adopt(const pb::Catalog::Segment& listed, Pass pass);
  Task<Result<Summary>> read_listed(const pb::Catalog::Segment& listed);
  Task<bool> spare_intact_twins(Serial segment, std::vector<Copy>& copies);
  void take_moved_page(VmState& vm, PageNo page, PageEntry copy);
  void take_pool_page(VmState& vm, PageNo page, PageEntry copy, Pass pass);
  bool has_listed_slots(const Summary& summary, const pb::Catalog::Segment& listed) const;
  void reserve_for_root(VmId vm);
  Task<> forget_absent(Listed& segments);
  Task<> account_for_unknown_vms();
  bool take_order_to_discard();
  Task<> fit_quotas();
  Task<> open_claims();

  Loop& loop_;
  const Inheritance heir_;
  uint64_t nvm_bytes_;
  Registry registry_;
  PoolLinks& links_;
  const Journal& journal_;
  Index& index_;
  IndexWriter& index_writer_;
  LocalLog& local_;
  KeptPages kept_{journal_, index_, index_writer_, local_};
  PoolReader reader_;
  StartWait& wait_;
  Duration call_timeout_;
  bool has_discarded_ = heir_.is_discarded;
  bool may_give_up_kept_pages_ = !heir_.has_living_guests;
  std::function<void()> on_undone_write_;
  bool has_index_ = false;  // In find_moved_pages().
  bool has_displaced_ = false;
  std::set<VmId> reserved_vms_;
  std::set<VmId> removed_vms_;              // Although the registry lists them.
  std::map<VmId, uint64_t> unknown_pages_;  // Current ones, of VMs that the registry does not list.
};

}  // namespace tierswap
