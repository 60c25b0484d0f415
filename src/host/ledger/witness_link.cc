#include "host/ledger/witness_link.h"

#include "base/rare_path.h"
#include "host/ledger/tuning.h"

namespace tierswap {

WitnessLink::WitnessLink(Loop& loop, PoolLinks& links, Link link, const Source& source)
    : loop_(loop), links_(links), link_(std::move(link)), source_(source), wanted_(loop) {
  scope_.spawn(urgent_loop());
  scope_.spawn(bulk_loop());
}

bool WitnessLink::is_named_by(const pb::WitnessSet& set) const {
  return witness_ && std::ranges::any_of(set.witnesses(), [this](const pb::Witness& named) {
           return named.node() == witness_->node() && named.boot() == witness_->boot();
         });
}

bool WitnessLink::responds(bool to_catalogs) const {
  return link_->reads.responsive() && !urgent_.has_failed &&
         (!to_catalogs || (!bulk_.has_failed && !has_refused_catalog_));
}

bool WitnessLink::is_prompt(const Lane& lane) const {
  return !lane.has_failed && lane.busy_since > loop_.now() - tuning::kRecordLateAfter;
}

bool WitnessLink::takes_heads() const { return link_->reads.responsive() && is_prompt(urgent_); }

bool WitnessLink::takes_catalogs() const {
  return takes_heads() && is_prompt(bulk_) && !has_refused_catalog_;
}

Duration WitnessLink::failing_for() {
  if (responds(true)) {
    worked_at_ = loop_.now();
    return {};
  }
  return loop_.now() - worked_at_;
}

bool WitnessLink::lacks_catalog() const {
  return marks_.manifest > 0 && marks_.catalog < source_.wanted.catalog;
}

Task<> WitnessLink::urgent_loop() {
  const LedgerMarks& wanted = source_.wanted;
  for (;;) {
    if (urgent_.has_failed) co_await loop_.sleep(loop_.jitter(tuning::kRecordRetryDelay));
    while (!link_->reads.responsive()) co_await wanted_.wait();
    if (!is_open()) {
      urgent_.busy_since = loop_.now();
      const bool is_opened = co_await open();
      urgent_.busy_since = kNever;
      urgent_.has_failed |= !is_opened;
      wanted_.notify();
      source_.on_answer();
      if (!is_opened) continue;
    }

    pb::LedgerRecord record;
    if (lacks_catalog() && !catalog_lane_) {
      catalog_lane_ = &bulk_;
      if (marks_.catalog > 0 && cursor_.after == Serial{} && !has_refused_catalog_) {
        pb::CatalogUpdate update = source_.catalog_for(cursor_);
        if (update.ByteSizeLong() <= tuning::kMaxUrgentCatalogBytes) {
          catalog_lane_ = &urgent_;
          *record.mutable_catalog() = std::move(update);
        }
      }
      if (catalog_lane_ == &bulk_) wanted_.notify();
    }
    if (urgent_.has_failed || record.has_catalog() || marks_.head < wanted.head ||
        marks_.answered_at < wanted.answered_at || marks_.asked_at < wanted.asked_at) {
      co_await send(urgent_, std::move(record));
    } else {
      co_await wanted_.wait();
    }
  }
}

Task<> WitnessLink::bulk_loop() {
  for (;;) {
    if (bulk_.has_failed || has_refused_catalog_)
      co_await loop_.sleep(loop_.jitter(tuning::kRecordRetryDelay));
    const auto lacks_manifest = [this] { return marks_.manifest < source_.wanted.manifest; };
    while (!is_open() || (!lacks_manifest() && catalog_lane_ != &bulk_)) co_await wanted_.wait();
    pb::LedgerRecord record;
    if (lacks_manifest()) *record.mutable_manifest() = source_.manifest;
    if (catalog_lane_ == &bulk_ && marks_.manifest > 0)
      *record.mutable_catalog() = source_.catalog_for(cursor_);
    co_await send(bulk_, std::move(record));
  }
}

// This also fences the node, so the records that follow need no signature.
Task<bool> WitnessLink::open() {
  const uint64_t connection = link_->reads.connections();
  const BootTime asked_at = loop_.boot_time();
  pb::Request request;
  request.mutable_read_ledger();
  const pb::Reply reply =
      co_await links_.call(link_, &PoolLink::reads, std::move(request), tuning::kRecordTimeout);
  if (!reply.has_ledger_copy() || !source_.admits(link_->id(), reply.ledger_copy()))
    co_return false;
  const pb::Witness& present = reply.ledger_copy().witness();
  if (!witness_ || witness_->boot() != present.boot()) {
    marks_ = {};
    cursor_ = {};
    witness_ = present;
    witness_->DiscardUnknownFields();
  }
  opened_on_ = connection;
  marks_.asked_at = std::max(marks_.asked_at, asked_at);
  co_return true;
}

// A catalog never travels without a head that names it.
Task<> WitnessLink::send(Lane& lane, pb::LedgerRecord record) {
  const bool has_catalog = record.has_catalog();
  if (has_catalog || marks_.head < source_.wanted.head)
    *record.mutable_head() = source_.head(link_->id());
  const Serial head = decode(record.head().number());
  const Serial manifest = decode(record.manifest().number());
  const CatalogCursor cursor = cursor_after(record.catalog());
  const BootTime asked_at = loop_.boot_time();
  pb::Request request;
  *request.mutable_record_ledger() = std::move(record);

  lane.busy_since = loop_.now();
  const pb::Reply reply =
      co_await links_.call(link_, lane.connection, std::move(request), tuning::kRecordTimeout);
  lane.busy_since = kNever;
  const pb::LedgerReceipt& receipt = reply.ledger_receipt();
  lane.has_failed = !reply.has_ledger_receipt() || receipt.witness().boot() != witness()->boot() ||
                    decode(receipt.head()) < head || decode(receipt.manifest()) < manifest;
  if (lane.has_failed) {
    rare_path<"host: a record goes unacknowledged">();
    if (&lane == &urgent_) opened_on_.reset();
  } else {
    marks_.head = std::max(marks_.head, head.count);
    marks_.manifest = std::max(marks_.manifest, manifest.count);
    marks_.asked_at = std::max(marks_.asked_at, asked_at);
    marks_.answered_at = loop_.now();
    if (has_catalog) {
      const bool is_whole = cursor.after == Serial{};
      has_refused_catalog_ =
          receipt.refused_catalog() || (is_whole && decode(receipt.catalog()) < cursor.base);
      cursor_ = has_refused_catalog_ ? CatalogCursor{} : cursor;
      if (is_whole && !has_refused_catalog_) marks_.catalog = cursor.base.count;
    }
  }
  // The bulk lane keeps what it has failed to send, since only a success ends its failure.
  if (has_catalog && !(&lane == &bulk_ && lane.has_failed)) catalog_lane_ = nullptr;
  if (&lane == &bulk_) wanted_.notify();
  source_.on_answer();
}

}  // namespace tierswap
