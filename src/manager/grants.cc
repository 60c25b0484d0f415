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

Grants::Grants(Journal& journal, const PoolState& state, const SegmentStore& store)
    : journal_(journal), store_(store), allowances_(state.allowances()) {
  for (const auto& [key, segment] : state.segments()) allowances_.try_emplace(key.owner);
}

void Grants::request(OwnerId owner, const pb::GrantRequest& wanted) {
  asked_.insert(owner);
  grant(owner, wanted.floor_bytes(), std::min(wanted.spare_bytes(), capacity()));
}

void Grants::presume_floor(OwnerId owner, uint64_t floor) {
  if (!asked_.contains(owner) && floor > allowance(owner).floor) grant(owner, floor, 0);
}

void Grants::grant(OwnerId owner, uint64_t floor, uint64_t spare) {
  const uint64_t room = excess(ceiling(Purpose::new_data), firm_of_others(owner));
  floor = std::min(floor, std::max(room, allowance(owner).floor));
  const uint64_t used = store_.used_by(owner);
  const uint64_t firm = std::max(floor, used);

  const Spares others = spares_of_others(owner);
  Spares wishes = others;
  wishes[owner] = excess(used + spare, firm);
  const uint64_t level = fair_level(wishes, excess(room, firm));
  cut_spares(others, level);
  const uint64_t given = std::min(wishes[owner], level);
  set(owner, {.floor = floor, .limit = given > 0 ? firm + given : floor});
}

Result<> Grants::admit(OwnerId owner, uint64_t bytes, Purpose purpose) {
  const uint64_t needed = store_.used_by(owner) + bytes;
  if (needed <= allowances_[owner].limit) return {};

  const uint64_t taken = firm_of_others(owner) + needed;
  if (taken > ceiling(purpose)) {
    return fail(Code::no_space, "all of this pool node's space is granted; add a pool node");
  }
  const Spares others = spares_of_others(owner);
  const uint64_t room = excess(ceiling(Purpose::new_data), taken);
  // Cuts deeper than it must, so that the next put does not have to cut again.
  if (fair_level(others, room) != kUnlimited) cut_spares(others, fair_level(others, room / 2));
  return {};
}

void Grants::cut_spares(const Spares& spares, uint64_t level) {
  for (const auto& [owner, spare] : spares) {
    if (spare <= level) continue;
    rare_path<"grants: spare credit taken back">();
    const uint64_t floor = allowance(owner).floor;
    set(owner, {.floor = floor, .limit = level > 0 ? firm(owner) + level : floor});
  }
}

void Grants::set(OwnerId owner, Allowance allowance) {
  if (std::exchange(allowances_[owner], allowance) == allowance) return;
  journal_.append(pool_change::allowance(owner, allowance));
}

Allowance Grants::allowance(OwnerId owner) const {
  const auto found = allowances_.find(owner);
  return found == allowances_.end() ? Allowance{} : found->second;
}

uint64_t Grants::firm(OwnerId owner) const {
  return std::max(allowance(owner).floor, store_.used_by(owner));
}

uint64_t Grants::firm_of_others(OwnerId owner) const {
  uint64_t sum = 0;
  for (const auto& [other, allowance] : allowances_) {
    if (other != owner) sum += std::max(allowance.floor, store_.used_by(other));
  }
  return sum;
}

Grants::Spares Grants::spares_of_others(OwnerId owner) const {
  Spares spares;
  for (const auto& [other, allowance] : allowances_) {
    const uint64_t spare = excess(allowance.limit, firm(other));
    if (other != owner && spare > 0) spares.emplace_hint(spares.end(), other, spare);
  }
  return spares;
}

// A sixteenth is never promised. Repairs may use half of that, and compactions nearly all: they are
// how a full pool gets room again. The rest lets the catalogs grow.
uint64_t Grants::ceiling(Purpose purpose) const {
  const uint64_t space = journal_.data_extents() * journal_.extent_bytes();
  switch (purpose) {
    case Purpose::new_data:
      return space - space / 16;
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
  const uint64_t taken = firm_of_others(owner) + credit.used_bytes();
  credit.set_room_bytes(excess(ceiling(Purpose::new_data), taken));
  credit.set_compaction_room_bytes(excess(ceiling(Purpose::compaction), taken));
  return credit;
}

uint64_t Grants::granted() const {
  uint64_t sum = 0;
  for (const auto& [owner, allowance] : allowances_) {
    sum += std::max(allowance.limit, store_.used_by(owner));
  }
  return sum;
}

uint64_t Grants::room() const { return excess(ceiling(Purpose::new_data), store_.used()); }

uint64_t Grants::capacity() const { return journal_.extent_count() * journal_.extent_bytes(); }

}  // namespace tierswap
