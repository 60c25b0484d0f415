// The part of the Ledger that writes its root in etcd: rules 3, 4 and 11 of lab/spec/ledger.md.
#include "base/rare_path.h"
#include "host/ledger/ledger.h"
#include "host/ledger/named_swap_disks.h"
#include "host/ledger/tuning.h"
#include "registry/era.h"
#include "registry/tuning.h"

namespace tierswap {
namespace {

constexpr auto kMayBeReplaced =
    "an operator: it has no pool, and etcd may have forgotten that it was replaced";

}  // namespace

void Ledger::begin_writing_root(std::optional<uint64_t> heard_era, std::vector<pb::Witness> heard) {
  heard_at_start_ = std::move(heard);
  heard_era_ = heard_era;
  scope_.spawn(root_loop());
  scope_.spawn(restore_loop());
}

Task<> Ledger::await_first_root() {
  while (root_answered_at_ == Time::min()) co_await progress_.wait();
}

Task<bool> Ledger::record_in_registry() {
  const uint64_t update = root_updates_wanted_ = root_updates_begun_ + 1;
  root_wanted_.notify();
  while (root_updates_ended_ < update) co_await progress_.wait();
  co_return !has_root_failed_;
}

// Whether somebody waits for what the witnesses will not give in good time.
bool Ledger::needs_root() {
  const auto lacks_answer = [this](Quorum quorum, Time since) {
    return root_answered_at_ < since &&
           (witnesses_.marks_of(quorum).answered_at < since || !witnesses_.responds(quorum));
  };
  if (root_updates_wanted_ > root_updates_begun_) return true;
  if (!witnesses_.holds_for(Quorum::majority, &WitnessLink::takes_heads) &&
      (counted_head_ < awaited_head_ || lacks_answer(Quorum::majority, wanted_.answered_at)))
    return true;
  return !witnesses_.holds_for(Quorum::three, &WitnessLink::takes_catalogs) &&
         (counted_drops_ < std::min(awaited_drops_, index_.drops().last_that_fits()) ||
          (final_catalog_ < awaited_catalog_ && final_catalog_ < stored_catalog_) ||
          lacks_answer(Quorum::three, three_wanted_since_));
}

void Ledger::review_root() {
  if (needs_root()) root_wanted_.notify();
}

Task<> Ledger::root_loop() {
  for (;;) {
    ++root_updates_begun_;
    Result<> updated = co_await update_root();
    // Admission keeps the reservation in the same key.
    if (failed_with(updated, Code::conflict)) updated = co_await update_root();
    has_root_failed_ = !updated;
    ++root_updates_ended_;
    progress_.notify();
    if (!updated) co_await loop_.sleep(loop_.jitter(tuning::kRecordRetryDelay));
    if (!needs_root()) co_await root_wanted_.wait_for(tuning::kHeadInterval);
  }
}

// A swap names the value that it replaces, so one whose answer was lost cannot apply after a later
// one has. While the swaps succeed, none needs a read before it.
Task<Result<>> Ledger::update_root() {
  const BootTime asked_at = loop_.boot_time();
  const bool has_news = root_ && update_head() > root_->root.head().number().count();
  if (!has_news || has_root_failed_ || roll_call_ || owes_roll_call(*root_)) {
    Result<StoredRoot> read = co_await read_root(machine_, owner_);
    if (!read) co_return fail(read);
    root_ = std::move(*read);
  }
  StoredRoot stored = *root_;
  // START_STAYS_IN_ITS_ERA: a roll call cannot show that the disk is current.
  // START_KEEPS_ITS_EPOCH: nor has the former machine's lease ended if etcd went back meanwhile.
  if (heard_era_ && index_.start_state().is_starting() &&
      (heard_era_ != stored.era.id() || Epoch{stored.root.epoch()} < epoch()))
    co_return fail(Code::unreachable);
  // A backup may be of a history that was abandoned, so the next start must judge this disk.
  if (has_successor(stored) || is_from_lost_future({.is_root = true}, stored.root.head())) {
    root_.reset();
    on_superseded_(!has_successor(stored) &&
                   !is_restored_since(stored.record.roll_call(), stored.era));
    co_return fail(Code::fenced);
  }
  if (owes_roll_call(stored) && !has_heard_pool(stored)) co_return fail(Code::unreachable);
  // Without a pool, only a successor's own daemon can show that etcd has forgotten it. So each
  // writes its root, which stops the earlier one, and goes on only if that has stood for a while.
  // No successor has served while the lease is held.
  const bool may_have_rival =
      roll_call_ && is_without_pool() && !roll_call_->has_order && !lease_.is_held();
  // ORDER_FOR_A_FORGOTTEN_SET and ORDER_AFTER_A_COLD_START: the successor may be down or cut off.
  const bool needs_order =
      may_have_rival &&
      (has_gone_back(stored) || (!owner_.is_standalone && has_named_swap_disks(index_)));
  const bool awaits_rival =
      needs_order || (may_have_rival && asked_at < roll_call_->began + tuning::kRivalAnswerTime);
  if (!awaits_rival) roll_call_.reset();

  // A recovered disk must not hide an old etcd from the one that it stands in for.
  if (is_without_pool() && !index_writer_.is_stand_in() &&
      renumbered_at_ <= loop_.now() - tuning::kRenumberEmptySetAfter) {
    renumbered_at_ = loop_.now();
    witnesses_.propose_empty_set({epoch(), update_head()});
  }
  // After a change, each commit makes earlier copies of the disk look old. So an empty set is then
  // saved only before a further change is answered, or as evidence.
  const bool saves_empty_set = is_without_pool() &&
                               (awaited_head_ > counted_head_ || needs_order) &&
                               decode(index_.witness_sets().current().number()) <
                                   decode(witnesses_.sets().current().number());
  if (witnesses_.propose({epoch(), update_head()}) || saves_empty_set) co_await save_sets();
  pb::LedgerRoot root = make_root(stored.root);
  if (needs_order) {
    *root.mutable_set() = stored.root.set();  // So that a restart finds the same.
    roll_call_->needs_order = true;
    roll_call_->waits_for = kMayBeReplaced;
  }
  const uint64_t drops = index_.drops().last_that_fits();
  const uint64_t catalog = stored_catalog_;
  const pb::Era era = stored.era;
  pb::RollCall roll_call = stored.record.roll_call();
  if (!awaits_rival) roll_call.set_era(era.id());
  if (made_up_for_ == era.restore()) roll_call.set_restore(era.restore());

  if (root.SerializeAsString() != stored.record.ledger_root() ||
      roll_call.SerializeAsString() != stored.record.roll_call().SerializeAsString()) {
    note_sent(sent_to_root_);
    Result<StoredRoot> swapped =
        co_await swap_root(machine_, owner_, std::move(stored), root, std::move(roll_call));
    root_.reset();
    if (!swapped) co_return fail(swapped);
    root_ = std::move(*swapped);
    if (root_->era.id() != era.id()) co_return fail(Code::unreachable);
  }
  if (awaits_rival) co_return fail(Code::unreachable);

  heard_era_.reset();
  if (witnesses_.sets().has_proposed()) {
    witnesses_.adopt_proposal();
    if (!is_without_pool() || index_writer_.is_unchanged()) scope_.spawn(save_sets());
  }
  if (awaited_head_ > counted_head_) rare_path<"host: only etcd records a commit">();
  if (drops > counted_drops_) rare_path<"host: only etcd records a drop">();
  counted_head_ = std::max(counted_head_, root.head().number().count());
  counted_drops_ = std::max(counted_drops_, drops);
  settle_drops(catalog);
  root_answered_at_ = loop_.now();
  lease_.renew(asked_at);
  count_receipts();
  co_return {};
}

// If etcd has issued an epoch since a restore that this disk has not noted, then that went to
// another disk, however low it is.
bool Ledger::has_successor(const StoredRoot& stored) const {
  const pb::LedgerRoot& root = stored.root;
  const pb::HostChange::StartState& own = index_.start_state();
  if (root.epoch() == own.first_epoch()) return false;
  const bool is_since_restore = root.issued_in() != 0 && root.issued_in() == stored.era.restore() &&
                                root.issued_in() != own.confirmed_after();
  return incarnation_of(Epoch{root.epoch()}) >= incarnation_of(epoch()) || is_since_restore;
}

// An earlier set shows that, also if nobody has announced it.
bool Ledger::has_gone_back(const StoredRoot& stored) const {
  return decode(stored.root.set().number()) < decode(witnesses_.sets().current().number());
}

bool Ledger::owes_roll_call(const StoredRoot& stored) const {
  if (heard_era_ == stored.era.id()) return false;
  // LAPSED_LEASE_NEEDS_THE_POOL: an external etcd may have forgotten a successor without a sign.
  const bool may_be_replaced = machine_.etcd.is_external && !is_without_pool() &&
                               !lease_.is_held() && index_.has_swap_disks();
  return !is_of_era(stored.record.roll_call(), stored.era) || has_gone_back(stored) ||
         may_be_replaced;
}

// etcd may have forgotten a successor. That has fenced two nodes, and left this daemon no majority.
// One witness of a pool of two may have been retired instead of fenced. Such a move has revoked
// this daemon's key, which an external etcd does not know. And a restore can afford to wait for
// both.
bool Ledger::has_heard_pool(const StoredRoot& stored) {
  const pb::Era& era = stored.era;
  const Quorum enough =
      machine_.etcd.is_external || is_restored_since(stored.record.roll_call(), era)
          ? Quorum::majority
          : Quorum::roll_call;
  if (!roll_call_ || roll_call_->era != era.id()) {
    roll_call_ = {.era = era.id(), .began = loop_.boot_time()};
    wanted_.asked_at = roll_call_->began;
    witnesses_.send_what_is_wanted();
    root_updates_wanted_ = root_updates_begun_ + 1;
  }
  RollCall& call = *roll_call_;
  const std::vector<PoolNodeId> unheard = witnesses_.unheard_since(call.began);
  const bool needed_order = std::exchange(call.needs_order, false);
  if (call.has_order || witnesses_.marks_of(enough).asked_at >= call.began) return true;
  if (is_without_pool()) {
    if (era.is_new_cluster() || index_.start_state().confirmed_after() == era.restore())
      return true;
    call.waits_for = kMayBeReplaced;
  } else if (links_.all().size() < 2 || !unheard.empty()) {
    call.waits_for = unheard.empty() ? "the pool nodes to start" : node_names(unheard);
    return false;
  } else if (witnesses_.count_lost(bequeathed_) < 2) {
    return true;
  } else {
    if (!needed_order) witnesses_.read_again();  // They may have got a bequest since.
    call.waits_for =
        "an operator: etcd and two of its witnesses may have forgotten that it was replaced";
  }
  call.needs_order = true;
  return false;
}

void Ledger::take_order() {
  if (!roll_call_) return;
  roll_call_->has_order = true;
  roll_call_->needs_order = false;
  root_wanted_.notify();
}

std::string Ledger::roll_call_waits_for() const {
  const bool is_restored = root_ && is_restored_since(root_->record.roll_call(), root_->era);
  if (roll_call_ && (is_restored || awaits_order() ||
                     loop_.boot_time() > roll_call_->began + tuning::kRollCallLateAfter))
    return roll_call_->waits_for;
  return is_restored && restore_waits_for_.empty() ? "etcd" : restore_waits_for_;
}

// ROLL_CALL_NAMES_THE_BOOT and LEASE_NAMES_THE_BOOT make a host wait beside nodes that answer.
std::string Ledger::lease_waits_for() const {
  if (roll_call_) {
    if (const auto unheard = witnesses_.unheard_since(roll_call_->began); !unheard.empty())
      return node_names(unheard) + " to answer or be retired, since etcd may have gone back";
  }
  return "etcd, or a majority of its witnesses that have not rebooted";
}

pb::LedgerRoot Ledger::make_root(const pb::LedgerRoot& former) {
  // An earlier run may have recorded a floor that it did not note on the disk.
  index_writer_.settle_drops(0,
                             std::min(decode(former.head().catalog_floor()), Serial{epoch(), 0}));
  update_head();
  pb::LedgerRoot root;
  root.set_epoch(index_.start_state().first_epoch());
  name_machine(root, former, owner_);
  root.set_key(std::to_underlying(machine_.signer.key()));
  root.set_issued_in(index_.start_state().confirmed_after());
  *root.mutable_set() = witnesses_.latest();
  *root.mutable_head() = head_;
  name_bystanders(root, former);
  for (const auto& [page, version] : index_.drops().those_that_fit()) {
    // A catch-up that undoes a write takes the dropped copy back.
    const VmState* vm = index_.find(page.vm);
    const PageEntry present = vm ? vm->table.get(page.page) : PageEntry{};
    if (present.version != version || !present.location.in_pool())
      root.add_dropped_versions(std::to_underlying(version));
  }
  return root;
}

void Ledger::name_bystanders(pb::LedgerRoot& root, const pb::LedgerRoot& former) const {
  std::map<uint32_t, uint64_t> boots;
  for (const pb::Witness& node : former.bystanders()) boots[node.node()] = node.boot();
  for (const pb::Witness& node : heard_at_start_) boots[node.node()] = node.boot();
  for (const pb::Witness& node : root.set().witnesses()) boots.erase(node.node());
  for (const auto& [node, boot] : boots) {
    if (!links_.find(PoolNodeId{node}) || root.bystanders_size() == tuning::kMaxBystanders)
      continue;
    pb::Witness& named = *root.add_bystanders();
    named.set_node(node);
    named.set_boot(boot);
  }
}

Task<> Ledger::save_sets() {
  pb::HostChange change;
  *change.mutable_witness_sets() = witnesses_.sets();
  index_writer_.append(change);
  co_await index_writer_.durable();
}

// The root notes the restore last. Until then a start without a rollback marker needs an order.
Task<> Ledger::restore_loop() {
  for (;; co_await loop_.sleep(tuning::kRecordRetryDelay)) {
    if (!root_ || has_root_failed_ || !on_restore || made_up_for_ == root_->era.restore() ||
        !is_restored_since(root_->record.roll_call(), root_->era))
      continue;
    const uint64_t restore = root_->era.restore();
    restore_waits_for_ = co_await on_restore(restore);
    if (!restore_waits_for_.empty()) {
      co_await loop_.sleep(tuning::kRollCallInterval);
      continue;
    }
    rare_path<"host: a roll call after a restore">();
    made_up_for_ = restore;
    root_wanted_.notify();
  }
}

}  // namespace tierswap
