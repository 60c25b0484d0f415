#include "manager/grants.h"

#include <algorithm>
#include <limits>

#include "base/rare_path.h"
#include "pool/changes.h"

namespace tierswap {
namespace {

constexpr uint64_t kUnlimited = std::numeric_limits<uint64_t>::max();

uint64_t excess(uint64_t amount, uint64_t over) { return amount - std::min(amount, over); }

// The highest level at which the wishes, each cut off at that level, fit into `room`.
uint64_t fair_level(const std::map<OwnerId, uint64_t>& wishes, uint64_t room) {
  std::vector<uint64_t> rising;
  for (const auto& [owner, wish] : wishes) rising.push_back(wish);
  std::ranges::sort(rising);
  for (size_t i = 0; i < rising.size(); ++i) {
    const uint64_t share = room / (rising.size() - i);
    if (rising[i] > share) return share;
    room -= rising[i];
  }
  return kUnlimited;
}

}  // namespace

Grants::Grants(Journal& journal, const PoolState& state, SegmentStore& store)
    : journal_(journal), state_(state), store_(store) {
  for (const auto& [owner, allowance] : state.allowances()) accounts_[owner].allowance = allowance;
  for (const auto& [key, segment] : state.segments()) accounts_.try_emplace(key.owner);
  for (const auto& [owner, account] : accounts_) recount(owner);
  store.on_use_changed([this](OwnerId owner) { recount(owner); });
}

Task<> Grants::request(OwnerId owner, pb::GrantRequest wanted) {
  asked_.insert(owner);
  grant(owner, wanted.floor_bytes(), std::min(wanted.spare_bytes(), capacity()));
  if (journal_.commits_begun() < accounts_[owner].floor_durable_at) co_await journal_.durable();
}

void Grants::presume_floor(OwnerId owner, uint64_t floor) {
  if (state_.is_retired(owner)) return;
  if (!asked_.contains(owner) && floor > floor_due(owner)) grant(owner, floor, 0);
}

void Grants::forget(OwnerId retired) {
  ensure(store_.used_by(retired) == 0, "a retired host's segments are dropped first");
  total_ = parts_of_others(retired);
  accounts_.erase(retired);
  asked_.erase(retired);
}

void Grants::grant(OwnerId owner, uint64_t floor, uint64_t spare) {
  const Parts others = parts_of_others(owner);
  const uint64_t room = room_for(owner, Purpose::new_data);
  const uint64_t due = std::min(floor, floor_due(owner));
  floor = std::min(floor, std::max(room, allowance(owner).floor));
  const uint64_t used = store_.used_by(owner);
  const uint64_t firm = std::max(floor, used);

  uint64_t given = excess(used + spare, firm);
  if (others.spare + given > excess(room, firm)) {
    const Spares spares = spares_of_others(owner);
    Spares wishes = spares;
    wishes[owner] = given;
    const uint64_t level = fair_level(wishes, excess(room, firm));
    cut_spares(spares, level);
    given = std::min(given, level);
  }
  set(owner,
      {.floor = floor, .limit = given > 0 ? firm + given : floor, .lent = excess(due, floor)});
}

// The most that the owner could use. What others are owed is kept from it, unless it is owed too.
uint64_t Grants::room_for(OwnerId owner, Purpose purpose) const {
  const Parts others = parts_of_others(owner);
  const uint64_t room = excess(ceiling(purpose), others.firm);
  if (purpose == Purpose::compaction) return room;
  return std::max(excess(room, others.owed), std::min(room, floor_due(owner)));
}

Result<> Grants::admit(OwnerId owner, uint64_t bytes, Purpose purpose) {
  const uint64_t needed = store_.used_by(owner) + bytes;
  if (needed <= allowance(owner).limit) return {};

  if (purpose == Purpose::repair && has_room_to_repair(bytes)) {
    borrow_floors(owner, excess(parts_of_others(owner).firm + needed, ceiling(purpose)));
  } else if (needed > room_for(owner, purpose)) {
    return fail(Code::no_space, "all of this pool node's space is granted; add a pool node");
  }
  const Parts others = parts_of_others(owner);
  const uint64_t room = excess(ceiling(Purpose::new_data), others.firm + needed);
  if (others.spare <= room) return {};
  // Cuts deeper than it must, so that the next put does not have to cut again.
  const Spares spares = spares_of_others(owner);
  cut_spares(spares, fair_level(spares, room / 2));
  return {};
}

void Grants::cut_spares(const Spares& spares, uint64_t level) {
  for (const auto& [owner, spare] : spares) {
    if (spare <= level) continue;
    rare_path<"grants: spare credit taken back">();
    Allowance cut = allowance(owner);
    cut.limit = level > 0 ? accounts_[owner].parts.firm + level : cut.floor;
    set(owner, cut);
  }
}

// From those with most unused, so that each can go on writing for as long as possible.
void Grants::borrow_floors(OwnerId borrower, uint64_t bytes) {
  Spares unused;
  uint64_t all_unused = 0;
  for (const auto& [owner, account] : accounts_) {
    if (owner == borrower) continue;
    all_unused += unused[owner] = account.parts.firm - store_.used_by(owner);
  }
  const uint64_t level = fair_level(unused, all_unused - bytes);
  for (const auto& [owner, idle] : unused) {
    if (idle <= level) continue;
    rare_path<"grants: an unused floor is lent to a repair">();
    const uint64_t floor = store_.used_by(owner) + level;
    set(owner, {.floor = floor, .limit = floor, .lent = floor_due(owner) - floor});
  }
}

void Grants::set(OwnerId owner, Allowance allowance) {
  Account& account = accounts_[owner];
  if (account.allowance == allowance) return;
  // The change joins the next commit, which has ended when the one after begins.
  if (account.allowance.floor != allowance.floor) {
    account.floor_durable_at = journal_.commits_begun() + 2;
  }
  account.allowance = allowance;
  recount(owner);
  journal_.append(pool_change::allowance(owner, allowance));
}

void Grants::recount(OwnerId owner) {
  Account& account = accounts_[owner];
  const uint64_t firm = std::max(account.allowance.floor, store_.used_by(owner));
  const Parts others = parts_of_others(owner);
  const Parts own = {firm, excess(account.allowance.limit, firm), excess(floor_due(owner), firm)};
  account.parts = own;
  total_ = {others.firm + own.firm, others.spare + own.spare, others.owed + own.owed};
}

uint64_t Grants::floor_due(OwnerId owner) const {
  return allowance(owner).floor + allowance(owner).lent;
}

Allowance Grants::allowance(OwnerId owner) const {
  const auto found = accounts_.find(owner);
  return found == accounts_.end() ? Allowance{} : found->second.allowance;
}

Grants::Parts Grants::parts_of_others(OwnerId owner) const {
  const auto found = accounts_.find(owner);
  const Parts own = found == accounts_.end() ? Parts{} : found->second.parts;
  return {total_.firm - own.firm, total_.spare - own.spare, total_.owed - own.owed};
}

Grants::Spares Grants::spares_of_others(OwnerId owner) const {
  Spares spares;
  for (const auto& [other, account] : accounts_) {
    const uint64_t spare = account.parts.spare;
    if (other != owner && spare > 0) spares.emplace_hint(spares.end(), other, spare);
  }
  return spares;
}

// Repairs may use half of what is never promised, and compactions nearly all: they are
// how a full pool gets room again. The rest lets the catalogs grow.
uint64_t Grants::ceiling(Purpose purpose) const {
  const uint64_t space = journal_.data_extents() * journal_.extent_bytes();
  switch (purpose) {
    case Purpose::new_data:
      return grantable_part(space);
    case Purpose::repair:
      return space - space / 32;
    case Purpose::compaction:
      return space - space / 256;
  }
  std::unreachable();
}

pb::Credit Grants::credit(OwnerId owner) const {
  pb::Credit credit;
  credit.set_floor_bytes(allowance(owner).floor);
  credit.set_used_bytes(store_.used_by(owner));
  credit.set_granted_bytes(std::max(allowance(owner).limit, credit.used_bytes()));
  credit.set_incarnation(journal_.mark().incarnation);
  credit.set_block_bytes(journal_.extent_bytes());
  credit.set_others_bytes(parts_of_others(owner).firm);
  credit.set_room_bytes(excess(room_for(owner, Purpose::new_data), credit.used_bytes()));
  credit.set_compaction_room_bytes(
      excess(room_for(owner, Purpose::compaction), credit.used_bytes()));
  credit.set_reserve_bytes(ceiling(Purpose::compaction) - ceiling(Purpose::new_data));
  return credit;
}

uint64_t Grants::room() const { return excess(ceiling(Purpose::new_data), store_.used()); }

uint64_t Grants::room_for_catalog(OwnerId owner) const {
  return excess(journal_.data_extents() * journal_.extent_bytes(),
                parts_of_others(owner).firm + store_.used_by(owner));
}

uint64_t Grants::capacity() const { return journal_.extent_count() * journal_.extent_bytes(); }

}  // namespace tierswap
