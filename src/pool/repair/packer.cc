#include "pool/repair/packer.h"

#include "base/rare_path.h"
#include "io/gather.h"
#include "pool/repair/tuning.h"
#include "registry/signatures.h"

namespace tierswap {
namespace {

constexpr Serial kLastName{Epoch{UINT64_MAX}, UINT64_MAX};

}  // namespace

// A release lies in the journal, so it needs room.
Result<> Packer::add_releases(OwnerId owner, const pb::ReleaseSlots& request) {
  Result<> kept;
  uint64_t growth = 0;
  for (const pb::Release& release : request.releases()) {
    const SegmentKey key{owner, decode(release.name())};
    const StoredSegment* segment = store_.find(key);
    if (segment ? !store_.is_at_rest(key, segment->generation) : store_.is_pending(key)) {
      kept = fail(Code::conflict, "the copy is changing; send its release again");
    } else if (segment && segment->gains_by(release)) {
      if (segment->release.empty()) growth += release.ByteSizeLong();
      if (Journal::room_for_state(growth) > grants_.room_for_releases(owner))
        return fail(Code::no_space, "the pool node has no room for a release");
      store_.add_release(owner, release);
      tried_at_.erase(key);
    }
  }
  return kept;
}

void Packer::report_packed(OwnerId owner, pb::Credit& credit) {
  const std::set<SegmentKey>& packed = state_.packed_segments();
  Serial& last = owners_[owner].last_reported;
  const auto is_owners = [&](auto it) { return it != packed.end() && it->owner == owner; };
  auto next = packed.upper_bound({owner, last});
  if (!is_owners(next)) next = packed.lower_bound({.owner = owner});
  for (; is_owners(next) && credit.packed_size() < tuning::kPackedSegmentsPerReport; ++next)
    *credit.add_packed() = encode(last = next->name);
}

Task<> Packer::packing_loop() {
  for (;; co_await loop_.sleep(tuning::kRepairCheckInterval)) {
    std::erase_if(tried_at_, [this](const auto& it) {
      const auto [key, tried_at] = it;
      if (!store_.find(key)) return true;
      if (scrub_.damage(key) == 0) return loop_.now() - tuning::kPackingRetryDelay >= tried_at;
      return tried_at == kNever || loop_.now() - tuning::kDamagedSegmentRetryDelay >= tried_at;
    });
    co_await pack_while([this] { return is_short_of_room(); }, /*of_running_owners=*/false);
    if (const uint64_t refused = std::exchange(refused_bytes_, 0)) {
      co_await pack_while([this, refused] { return !grants_.has_room_to_repair(refused); },
                          /*of_running_owners=*/true);
    }
    for (const auto& [key, damage] : std::map(scrub_.damaged())) {
      if (tried_at_.contains(key)) continue;
      co_await learn_releases(std::vector{key});
      tried_at_[key] = loop_.now();
      co_await pack(key);
    }
  }
}

// The other holder may be the next to fail, so this does not wait until room is short.
Task<> Packer::learning_loop() {
  for (std::optional<SegmentKey> key;;) {
    co_await loop_.sleep(key ? tuning::kRepairCheckInterval : tuning::kReleaseSearchDelay);
    std::vector<SegmentKey> keys;
    while (keys.size() < tuning::kSegmentsPerReplicaQuery && (key = store_.first_after(key))) {
      if (owners_.contains(key->owner) && is_running(key->owner)) {
        key->name = kLastName;
      } else {
        keys.push_back(*key);
      }
    }
    if (!keys.empty()) co_await learn_releases(std::move(keys));
  }
}

Task<> Packer::learn_releases(std::vector<SegmentKey> keys) {
  pb::Request request;
  for (const SegmentKey key : keys) {
    const StoredSegment* segment = store_.find(key);
    *request.mutable_replica_query()->add_keys() = encode(key);
    request.mutable_replica_query()->add_needed_slots(segment ? segment->needed_slots() : 0);
  }
  uint64_t growth = 0;
  for (const pb::Reply& reply : co_await peers_.call_all(peers_.reachable(), request)) {
    const auto& answers = reply.replica_query().answers();
    for (int i = 0; i < answers.size() && i < std::ssize(keys); ++i) {
      if (!answers[i].has_release()) continue;
      growth += learn_release(keys[i], answers[i].release(), growth);
      co_await loop_.yield();
    }
  }
  if (growth > 0) co_await journal_.durable();
}

// Returns how much it adds to the journal. A release that will be used at once may have the room
// that packing has.
uint64_t Packer::learn_release(SegmentKey key, const pb::Release& release, uint64_t pending_bytes) {
  const StoredSegment* segment = store_.find(key);
  if (!segment || decode(release.name()) != key.name || !segment->gains_by(release) ||
      !store_.is_at_rest(key, segment->generation) || journal_.next_commit_is_full())
    return 0;
  const uint64_t room = Journal::room_for_state(pending_bytes + release.ByteSizeLong());
  const bool has_room =
      room <= grants_.room_for_releases(key.owner) ||
      ((scrub_.damage(key) != 0 || (is_short_of_room() && may_pack_for_room())) &&
       grants_.has_room_to_pack(room + store_.space_for(segment->stored_bytes())));
  if (!has_room || !is_signed(peers_.signer(), key.owner, release)) return 0;
  rare_path<"repair: a release comes from another holder">();
  store_.add_release(key.owner, release);
  tried_at_.erase(key);
  return release.ByteSizeLong();
}

// A node of protocol 6 can hold a packed copy only as a damaged one, at its whole size.
bool Packer::may_pack_for_room() const {
  return std::ranges::all_of(peers_.all(), std::bind_front(&Peers::takes_packed_copies, &peers_));
}

bool Packer::is_short_of_room() const {
  uint64_t wanted = grants_.grantable() / tuning::kRoomByPackingDivisor;
  for (const auto& [node, load] : peers_.loads()) wanted += load.overdue_bytes;
  return grants_.room() < wanted;
}

bool Packer::is_running(OwnerId owner) const {
  const auto found = owners_.find(owner);
  const Time heard_at = found == owners_.end() ? started_at_ : found->second.heard_at;
  return loop_.now() < heard_at + tuning::kOwnerCountsAsStoppedAfter;
}

// Each copy needs room until its original has gone, so fewer are packed at once on a full node.
Task<> Packer::pack_while(std::function<bool()> is_short, bool of_running_owners) {
  const std::set<SegmentKey>& released = state_.segments_with_unused_releases();
  for (auto next = released.begin(); next != released.end() && is_short() && may_pack_for_room();) {
    std::vector<Task<Done>> window;
    uint64_t bytes = 0;
    SegmentKey last;
    for (size_t seen = 0; next != released.end() && seen < tuning::kRepairSegmentsPerYield;
         ++seen, next = released.upper_bound(last)) {
      const uint64_t space = store_.space_for(state_.segments().at(*next).stored_bytes());
      if (bytes > 0 &&
          (bytes >= tuning::kPackingWindowBytes || !grants_.has_room_to_pack(bytes + space)))
        break;
      last = *next;
      if (!of_running_owners && is_running(last.owner)) {
        last.name = kLastName;
      } else if (!tried_at_.contains(last)) {
        window.push_back(pack(last));
        bytes += space;
      }
    }
    Future<> paced = loop_.sleep(time_to_move(bytes, bytes_per_second_));
    co_await gather(std::move(window));
    co_await paced;
    next = released.upper_bound(last);
  }
}

Task<Done> Packer::pack(SegmentKey key) {
  if (const StoredSegment* found = store_.find(key); !found || found->release.empty()) co_return {};
  tried_at_[key] = loop_.now();
  const auto copy = co_await scrub_.read_needed(key);
  if (!copy) co_return {};
  Omissions omitted = Omissions::allowed_in(key.name, *copy);
  const uint64_t space = store_.space_for(copy->data().size() - omitted.bytes());
  const bool is_damaged = scrub_.damage(key) != 0;
  if (!is_damaged && space >= store_.space_for(store_.find(key)->stored_bytes())) {
    if (tried_at_.contains(key)) tried_at_[key] = kNever;  // Only another release can help.
    co_return {};
  }
  if (omitted.empty() || !grants_.has_room_to_pack(space)) co_return {};
  replicas_.note_size(key);
  if (co_await store_.pack(key, copy->data(), std::move(omitted))) {
    rare_path<"repair: a copy is packed">();
    tried_at_.erase(key);
  }
  replicas_.note_size(key);
  if (is_damaged) {
    tried_at_[key] = loop_.now();  // It counts as damaged until that check.
    scrub_.suspect(key);
  }
  co_return {};
}

}  // namespace tierswap
