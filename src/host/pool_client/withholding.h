// Keeps the pool slots of one change's pages out of the catalog while that change waits. If the
// change is not made, for whatever reason, the slots go to the refusal log and return in the next
// catalog.
//
// It does not keep an emptied segment from being retired, since the change may be waiting for that
// very room. So it refers to segments by name: unlike handles, names are never used again.
#pragma once

#include "host/index/index.h"
#include "host/pool_client/refusal_log.h"

namespace tierswap {

// What a catalog needs before a change may rely on it. Its pair will do for pages that no guest can
// claim any more: a recovery that finds an earlier catalog gives those to nobody.
enum class CatalogNeed : uint8_t { third_record, pair };

class Withholding {
 public:
  struct Active {
    std::set<const Withholding*> all;  // Each is here while it withholds a slot.
    std::function<void()> on_release;
  };

  Withholding(Index& index, RefusalLog& refusals, Active& active, VmId vm)
      : index_(index), segments_(index.segments()), refusals_(refusals), active_(active), vm_(vm) {}
  Withholding(const Withholding&) = delete;
  ~Withholding() { release(); }

  // For a page that is in the pool. Returns false if its present slot was withheld already.
  bool add(PageNo page, CatalogNeed need = CatalogNeed::third_record);

  // For a change that is about to be refused. Returns once a recovery would find its pages again.
  Task<> undo() { return refusals_.await_restored(release()); }

  // Adds those of its pages that belong to `vm`, and that a catalog has left out.
  void add_omitted(VmId vm, std::set<PageNo>& pages) const;
  void count_omitted(RollbackMarker::Unlisted& bounds) const;

 private:
  struct Held {
    PageNo page = 0;
    Version version = Version::none;
  };

  std::vector<SlotName> release();
  bool is_at_rest(Held held) const;

  Index& index_;
  SegmentTable& segments_;
  RefusalLog& refusals_;
  Active& active_;
  VmId vm_;
  std::map<SlotName, Held> slots_;
};

}  // namespace tierswap
