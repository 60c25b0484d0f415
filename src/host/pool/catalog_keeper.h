// Keeps the pool's catalog of this shard in step with the segment table, one catalog at a time, and
// retires segments that it has shown to be empty. The rules are in journal/02-the-catalog.md.
#pragma once

#include "format/catalog.pb.h"
#include "host/hold.h"
#include "host/pool/uploader.h"

namespace tierswap {

class CatalogKeeper {
 public:
  CatalogKeeper(Loop& loop, PoolLinks& links, Uploader& uploader, SegmentTable& segments,
                Stage& stage);

  // Returns true once two nodes have a catalog made after this call, or false if the hold runs out.
  Task<bool> publish(Hold hold);
  Task<bool> publish(Time deadline) { return publish({loop_.now(), deadline}); }
  bool has_published() const { return acknowledged_ > 0; }
  bool is_reachable() const { return links_.writable().size() >= 2; }

 private:
  Task<> keep_publishing();
  Task<> watch_nodes();
  bool choose_keepers();
  Task<Result<>> send(pb::CatalogUpdate update);
  pb::CatalogUpdate make_update(std::vector<Serial>& emptied);
  Task<> retire(std::vector<Serial> emptied);

  Loop& loop_;
  PoolLinks& links_;
  Uploader& uploader_;
  SegmentTable& segments_;
  Stage& stage_;

  uint64_t made_ = 0;
  uint64_t acknowledged_ = 0;
  std::array<Link, 2> keepers_;
  bool keepers_have_last_ = false;
  bool stale_ = true;
  std::map<uint32_t, uint32_t> incarnations_;
  std::set<Serial> retiring_;
  Patience patience_{kLeastWritePatience, kWriteTimeout};
  Blockage blockage_;
  Signal published_;
  Scope scope_;
};

// Keeps slots out of every catalog made while it lives. If no change to their pages follows, they
// return in the next one. It does not keep an emptied segment from being retired: the change may be
// waiting for that very room. So it goes by names, which unlike handles are never used again.
class Withholding {
 public:
  explicit Withholding(SegmentTable& segments) : segments_(segments) {}
  Withholding(const Withholding&) = delete;
  ~Withholding() {
    for (const auto& [name, slot] : slots_) segments_.stop_withholding(name, slot);
  }

  // False if it was withheld already.
  bool add(Place place) {
    const bool added = slots_.emplace(segments_.at(place.segment()).name, place.slot()).second;
    if (added) segments_.withhold(place);
    return added;
  }

 private:
  SegmentTable& segments_;
  std::set<std::pair<Serial, uint32_t>> slots_;
};

}  // namespace tierswap
