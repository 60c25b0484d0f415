// Keeps one pool node's copy of a shard's ledger up to date, and knows how far that has got. The
// ledger owns it, on the shard's loop.
//
// One record is on its way at a time, so a slow node gets fewer of them. Manifests and long updates
// of the catalog travel beside those, on the connection for bulk data. A node gets the manifest
// before any catalog, so a recovery never finds a catalog of a run without one of its manifests.
#pragma once

#include "format/catalog_update.h"
#include "host/pool_client/pool_links.h"

namespace tierswap {

// How much of the ledger a node, or a quorum, has or should have. All numbers are counts within the
// shard's epoch.
struct LedgerMarks {
  uint64_t head = 0;
  uint64_t catalog = 0;
  uint64_t manifest = 0;
  Time answered_at = Time::min();
  BootTime asked_at = BootTime::min();  // For that answer, which accepted the epoch.
};

class WitnessLink {
 public:
  struct Source {
    const LedgerMarks& wanted;
    const pb::SealedManifest& manifest;
    std::function<const pb::SealedHead&(PoolNodeId)> head;  // That is about to be sent there.
    std::function<pb::CatalogUpdate(CatalogCursor)> catalog_for;
    // Checks what the node had before this link wrote to it.
    std::function<bool(PoolNodeId, const pb::LedgerCopy&)> admits;
    std::function<void()> on_answer;  // Also after a failure.
  };

  WitnessLink(Loop& loop, PoolLinks& links, Link link, const Source& source);

  const Link& link() const { return link_; }
  // The node's present ids, or null until it has answered.
  const pb::Witness* witness() const { return witness_ ? &*witness_ : nullptr; }
  // What it has acknowledged in that boot.
  const LedgerMarks& marks() const { return marks_; }
  bool is_named_by(const pb::WitnessSet& set) const;

  // Whether the node answers at all. Slowness does not count.
  bool responds(bool to_catalogs) const;
  // Whether heads, and for the second catalogs too, are being answered in good time.
  bool takes_heads() const;
  bool takes_catalogs() const;
  // For how long it has been failing.
  Duration failing_for();

  void send_what_is_wanted() { wanted_.notify(); }
  // Has the node's copy checked as after a new connection.
  void read_again() {
    opened_on_.reset();
    wanted_.notify();
  }

 private:
  struct Lane {
    Peer PoolLink::* connection;
    Time busy_since = kNever;
    bool has_failed = false;
  };

  bool is_open() const { return opened_on_ == link_->reads.connections(); }
  bool is_prompt(const Lane& lane) const;
  bool lacks_catalog() const;
  Task<> urgent_loop();
  Task<> bulk_loop();
  Task<bool> open();
  Task<> send(Lane& lane, pb::LedgerRecord record);

  Loop& loop_;
  PoolLinks& links_;
  const Link link_;
  const Source& source_;
  std::optional<pb::Witness> witness_;
  std::optional<uint64_t> opened_on_;  // On any later connection the node may have rebooted.
  LedgerMarks marks_;
  CatalogCursor cursor_;
  Lane urgent_{&PoolLink::reads};
  Lane bulk_{&PoolLink::writes};
  const Lane* catalog_lane_ = nullptr;  // The one that is sending an update, or is about to.
  bool has_refused_catalog_ = false;
  Time worked_at_ = loop_.now();
  Signal wanted_;
  Scope scope_;
};

}  // namespace tierswap
