#include "host/ledger/ledger.h"

#include "format/bequest.h"
#include "format/manifest.h"
#include "host/lease/tuning.h"
#include "host/ledger/timeline.h"
#include "host/ledger/tuning.h"

namespace tierswap {

Ledger::Ledger(Machine machine, LedgerOwner owner, PoolLinks& links, Index& index,
               IndexWriter& index_writer, Lease& lease, uint32_t catalog_part_segments,
               OnSuperseded on_superseded)
    : machine_(machine),
      loop_(machine.loop),
      owner_(std::move(owner)),
      links_(links),
      index_(index),
      index_writer_(index_writer),
      lease_(lease),
      on_superseded_(std::move(on_superseded)),
      catalogs_(loop_, machine.signer, index, links.epoch(), catalog_part_segments),
      counted_drops_(index.drops().settled()),
      reach_timer_(loop_),
      catalog_timer_(loop_),
      progress_(loop_),
      counted_(loop_),
      root_wanted_(loop_),
      witnesses_(loop_, links,
                 {.wanted = wanted_,
                  .manifest = sealed_manifest_,
                  .head = [this](PoolNodeId node) -> const pb::SealedHead& {
                    update_head();
                    note_sent(sent_to_nodes_[node]);
                    return sealed_head_;
                  },
                  .catalog_for =
                      [this](CatalogCursor cursor) {
                        catalogs_.update();
                        return catalogs_.update_for(cursor);
                      },
                  .admits = std::bind_front(&Ledger::admits, this),
                  .on_answer = [this] { count_receipts(); }},
                 index.witness_sets()) {
  catalog_timer_.count_as_progress([this] { return links_.has_slow_call(); });
  // No catalog can settle a drop before its commit, so a slow drive may be what fills the list.
  catalog_timer_.wait_for_drive([this] { return index_writer_.persisting_since(); });
}

Task<> Ledger::begin_recording(pb::Manifest manifest) {
  co_await catalogs_.prepare();
  publish(manifest);
  want(&LedgerMarks::catalog, awaited_catalog_ = catalogs_.update());
  scope_.spawn(link_loop());
  scope_.spawn(head_loop());
  scope_.spawn(catalog_loop());
}

// CATALOG_BEFORE_SERVING
Task<> Ledger::await_first_catalog() {
  while (stored_catalog_ == 0) co_await progress_.wait();
}

Serial Ledger::floor() const {
  return stored_catalog_ > 0 ? Serial{epoch(), stored_catalog_} : index_.drops().floor();
}

// Makes a head unless the last one is current, and returns its count. COMMIT_BEFORE_RECORD: the
// counter is that of the last durable commit.
uint64_t Ledger::update_head() {
  CommitCounter counter = index_writer_.counter();
  const Serial catalog{epoch(), catalogs_.made()};
  const pb::Serial& set = witnesses_.sets().current().number();
  if (counter != decode(head_.counter()) || catalog != decode(head_.catalog()) ||
      floor() != decode(head_.catalog_floor()) || decode(set) != decode(head_.witness_set())) {
    ensure(counter >= decode(head_.counter()), "a run's heads never go back");
    counter.machine = owner_.machine.id;
    *head_.mutable_number() = encode(Serial{epoch(), head_.number().count() + 1});
    *head_.mutable_counter() = encode(counter);
    head_.set_is_open_ended(!counter.is_unchanged() || index_.start_state().is_open_ended());
    *head_.mutable_catalog_floor() = encode(floor());
    *head_.mutable_witness_set() = set;
    *head_.mutable_catalog() = encode(catalog);
    *head_.mutable_recovered_from() = index_.start_state().recovered_from();
    head_.set_stands_in_for(counter.is_unchanged() ? index_.start_state().stands_in_for() : 0);
    head_.set_boot(std::to_underlying(owner_.machine.boot));
    sealed_head_ = seal_head(owner_, head_);
  }
  return head_.number().count();
}

// The head must be current, and must not have left yet.
void Ledger::note_sent(SentHeads& sent) {
  sent.note(head_);
  review_silence();
}

// A change that has counted is in the root or on a majority, so a daemon that hears both finds it.
void Ledger::review_silence() {
  if (!has_root_failed_ && (is_without_pool() || witnesses_.responds(Quorum::majority)))
    return index_writer_.set_silence({});
  pb::HostChange::Silence silence;
  silence.set_epoch(std::to_underlying(epoch()));
  silence.set_in_root_after(sent_to_root_.last_commit());
  silence.set_after(sent_to_root_.last_commit());
  for (const pb::Witness& witness : witnesses_.sets().current().witnesses())
    sent_to_nodes_.try_emplace(PoolNodeId{witness.node()});
  for (const auto& [node, sent] : sent_to_nodes_) {
    silence.add_nodes(std::to_underlying(node));
    silence.add_on_node_after(sent.last_commit());
    silence.set_after(std::max(silence.after(), sent.last_commit()));
  }
  index_writer_.set_silence(std::move(silence));
}

void Ledger::want(uint64_t LedgerMarks::* mark, uint64_t number) {
  if (number <= wanted_.*mark) return;
  wanted_.*mark = number;
  witnesses_.send_what_is_wanted();
}

// A restart serves before it has heard everybody, so it looks at each head before it replaces that.
bool Ledger::admits(PoolNodeId node, const pb::LedgerCopy& copy) {
  const Result<pb::LedgerHead> head = open_copy(machine_.signer, owner_, node, copy);
  const auto is_lost =
      std::bind_front(&Ledger::is_from_lost_future, this, HeadPlace{.is_root = true});
  const std::optional<pb::LedgerHead> bequeathed = open_bequest(owner_, copy);
  const bool is_disk_old =
      head &&
      (is_from_lost_future({.node = node}, *head) ||
       std::ranges::any_of(open_root_heads(owner_, copy), is_lost) ||
       (bequeathed && fork_from(*bequeathed, {}, index_.start_state(), index_writer_.counter())));
  if (is_disk_old) on_superseded_(true);
  if (bequeathed && !is_disk_old && Epoch{bequeathed->number().epoch()} <= epoch())
    merge(bequeathed_, copy.bequest());
  // No successor need fence a witness that has drained, so its answer must renew no lease.
  return head && !is_disk_old && !speaks_for(copy.bequest(), copy.witness());
}

bool Ledger::is_from_lost_future(HeadPlace place, const pb::LedgerHead& head) {
  const SentHeads& sent = place.node ? sent_to_nodes_[*place.node] : sent_to_root_;
  return fork_from(head, place, index_.start_state(), index_writer_.counter()) ||
         sent.disowns(head, epoch());
}

void Ledger::count_receipts() {
  const LedgerMarks majority = witnesses_.marks_of(Quorum::majority);
  witnessed_head_ = std::max(witnessed_head_, majority.head);
  counted_head_ = std::max(counted_head_, majority.head);  // MAJORITY_OF_THE_SET
  manifest_ = std::max(manifest_, majority.manifest);
  lease_.renew(majority.asked_at);

  if (final_catalog_ < catalogs_.made()) {
    if (const uint64_t stored = witnesses_.marks_of(Quorum::any_two).catalog;
        stored > stored_catalog_) {
      catalogs_.note_stored(stored_catalog_ = stored);
    }
    settle_drops(witnesses_.marks_of(Quorum::three).catalog);  // DROP_ON_THREE
  }
  review_root();
  progress_.notify();
  const std::pair counted(counted_head_, counted_drops_);
  if (std::exchange(announced_, counted) != counted) counted_.notify();
}

// No recovery can go by an earlier catalog than this one.
void Ledger::settle_drops(uint64_t catalog) {
  if (catalog > final_catalog_) catalog_timer_.note_progress();
  final_catalog_ = std::max(final_catalog_, catalog);
  const uint64_t drops = catalogs_.drops_omitted_by(final_catalog_);
  if (drops > counted_drops_) counted_.notify();
  counted_drops_ = std::max(counted_drops_, drops);
  if (final_catalog_ == 0) return;
  // A restart charges each free that the disk still lists; see free_to_await().
  const uint64_t settled = std::min(drops, index_.drops().settled());
  const bool has_free =
      std::ranges::any_of(index_.drops().those_after(settled) | std::views::take(drops - settled),
                          [this](const auto& drop) { return is_free(drop.page); });
  index_writer_.settle_drops(drops, {epoch(), final_catalog_});
  if (has_free) index_writer_.commit_settled_drops();
}

bool Ledger::is_free(PageRef page) const {
  const VmState* vm = index_.find(page.vm);
  return vm && vm->is_swap_disk() && !vm->table.get(page.page).location.is_stored();
}

bool Ledger::seems_in_reach(Need need) const {
  const bool has_catalog = need.drops > 0 || need.leaves_pool;
  return index_.drops().has_room_for(need.drops) &&
         (!need.leaves_pool || witnesses_.responds(Quorum::any_two)) &&
         (witnesses_.responds(has_catalog ? Quorum::three : Quorum::majority) || !has_root_failed_);
}

bool Ledger::lacks_third_record() const {
  return witnesses_.responds(Quorum::any_two) && !can_publish();
}

// REFUSAL_BEFORE_COMMIT. A change may have waited long for something else. The pool is pinged
// meanwhile, but etcd is not, so only a fresh answer of etcd counts.
Task<bool> Ledger::await_reach(Deadline change, Need need) {
  const Quorum quorum = need.drops > 0 ? Quorum::three : Quorum::majority;
  NoProgressTimer& timer = need.drops > 0 ? catalog_timer_ : reach_timer_;
  const bool is_busy = recorded_at_ >= loop_.now() - tuning::kReachTrustTime;
  const Duration trust = is_busy ? tuning::kReachTrustTime : Duration();
  const Time since = change.began - trust;
  const Time root_since = loop_.now() - trust;
  const auto has_answered = [&](Quorum some) {
    return witnesses_.responds(some) && witnesses_.marks_of(some).answered_at >= since;
  };
  while (!(has_answered(quorum) || root_answered_at_ >= root_since) ||
         (need.leaves_pool && !has_answered(Quorum::any_two)) ||
         !index_.drops().has_room_for(need.drops)) {
    if (root_since > std::exchange(wanted_.answered_at, std::max(wanted_.answered_at, root_since)))
      witnesses_.send_what_is_wanted();
    if (need.drops > 0) three_wanted_since_ = std::max(three_wanted_since_, root_since);
    review_root();
    seems_in_reach({.drops = need.drops > 0, .leaves_pool = need.drops > 0}) ? timer.note_progress()
                                                                             : timer.note_failure();
    const Time end = timer.earliest_end(change);
    if (loop_.now() >= end) co_return false;
    co_await progress_.wait(std::min(end, loop_.now() + tuning::kRecordRetryDelay));
  }
  timer.note_progress();
  co_return true;
}

Task<bool> Ledger::record(Time deadline, uint64_t drop) {
  if (drop > counted_drops_) {
    awaited_drops_ = std::max(awaited_drops_, drop);
    want(&LedgerMarks::catalog, catalogs_.update());
    settle_drops(final_catalog_);  // The copy may never have been listed.
  }
  const uint64_t head = awaited_head_ = update_head();
  want(&LedgerMarks::head, head);
  review_root();
  while (counted_head_ < head || counted_drops_ < drop) {
    if (loop_.now() >= deadline) co_return false;
    co_await counted_.wait(deadline);
  }
  recorded_at_ = loop_.now();
  co_return true;
}

Task<bool> Ledger::record_in_pool(Time deadline) {
  const uint64_t head = update_head();
  want(&LedgerMarks::head, head);
  while (witnessed_head_ < head) {
    if (loop_.now() >= deadline && !witnesses_.responds(Quorum::majority)) co_return false;
    co_await progress_.wait_for(tuning::kRecordRetryDelay);
  }
  co_return true;
}

uint64_t Ledger::free_to_await(const VmState& vm, uint64_t pages) const {
  const auto open = index_.drops().those_after(counted_drops_);
  uint64_t charged = vm.used_pages() + vm.incoming_pages;
  if (!vm.is_swap_disk() || charged + open.size() <= pages) return 0;
  for (uint64_t number = index_.drops().committed(); const auto& drop : std::views::reverse(open)) {
    if (drop.page.vm == vm.id() && is_free(drop.page) && ++charged > pages) return number;
    --number;
  }
  return 0;
}

Task<bool> Ledger::publish(Time deadline) {
  awaited_catalog_ = catalogs_.update();
  review_root();
  co_return co_await await_catalog(final_catalog_, deadline);
}

Task<bool> Ledger::publish_on_two(Time deadline) {
  return await_catalog(stored_catalog_, deadline);
}

Task<bool> Ledger::await_catalog(const uint64_t& reached, Time deadline) {
  const Deadline timeout{loop_.now(), deadline};
  const uint64_t catalog = catalogs_.update();
  want(&LedgerMarks::catalog, catalog);
  while (reached < catalog) {
    can_publish() ? catalog_timer_.note_progress() : catalog_timer_.note_failure();
    const Time end = catalog_timer_.earliest_end(timeout);
    if (loop_.now() >= end) co_return false;
    co_await progress_.wait(std::min(end, loop_.now() + tuning::kRecordRetryDelay));
  }
  co_return true;
}

uint64_t Ledger::publish(const pb::Manifest& manifest) {
  if (wanted_.manifest == 0 || manifest.SerializeAsString() != sealed_manifest_.manifest()) {
    const uint64_t count =
        std::max(wanted_.manifest + 1, catalogs_.made() << tuning::kManifestBitsPerCatalog);
    sealed_manifest_ = seal_manifest(owner_.secret, owner_.id, {epoch(), count}, manifest);
    sign(machine_.signer, sealed_manifest_);
    want(&LedgerMarks::manifest, count);
  }
  return wanted_.manifest;
}

Task<bool> Ledger::await_manifest(uint64_t number) {
  const Time limit = loop_.now() + tuning::kManifestTimeout;
  for (Time reachable_at = loop_.now(); !has_manifest(number);) {
    if (witnesses_.responds(Quorum::majority)) reachable_at = loop_.now();
    const Time end = std::min(limit, reachable_at + tuning::kManifestUnreachableTimeout);
    if (loop_.now() >= end) break;
    co_await progress_.wait(std::min(end, loop_.now() + tuning::kRecordRetryDelay));
  }
  co_return has_manifest(number);
}

Task<> Ledger::link_loop() {
  for (;;) {
    witnesses_.review_links(/*everyone=*/roll_call_.has_value());
    if (witnesses_.would_propose()) root_updates_wanted_ = root_updates_begun_ + 1;
    review_root();
    co_await links_.changed().wait_for(tuning::kRecordRetryDelay);
  }
}

// An idle host asks the pool nothing for as long as etcd renews its lease.
Task<> Ledger::head_loop() {
  for (;; co_await loop_.sleep(tuning::kHeadInterval)) {
    review_silence();
    if (lease_.needs_renewal())
      wanted_.asked_at = std::max(wanted_.asked_at, loop_.boot_time() - tuning::kLeaseRenewalAge);
    want(&LedgerMarks::head, update_head());
  }
}

// Drops take room in the root until a catalog settles them, so they do not wait for the timer.
Task<> Ledger::catalog_loop() {
  SegmentTable& segments = index_.segments();
  for (const DropList& drops = index_.drops();;) {
    const bool has_drops = drops.committed() > drops.settled();
    if (has_drops || segments.has_urgent_changes() ||
        loop_.now() >= catalogs_.made_at() + tuning::kLazyCatalogInterval) {
      catalogs_.update();
      if (has_drops) awaited_catalog_ = catalogs_.made();
      settle_drops(final_catalog_);
    }
    want(&LedgerMarks::catalog, catalogs_.made());
    co_await segments.changed().wait_for(tuning::kRecordRetryDelay);
  }
}

}  // namespace tierswap
