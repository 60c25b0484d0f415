#include "pool/store/pool_state.h"

#include <algorithm>
#include <mutex>

#include "format/bequest.h"
#include "pool/store/changes.h"

namespace tierswap {
namespace {

// Upper bounds on the encoded sizes.
constexpr uint64_t kBytesPerEntry = 64;
constexpr uint64_t kBytesPerBlock = 9;
constexpr uint64_t kBytesPerMember = 320;
constexpr uint64_t kBytesPerGeneration = 20;  // Beyond what kBytesPerEntry has to spare.
constexpr uint64_t kBytesPerMaskedRange = 8;
constexpr uint64_t kBytesPerRelease = 16;
constexpr uint64_t kBytesPerFormerVariant = 40;

uint64_t proof_bytes_of(const pb::PoolMember& member) {
  if (!member.has_departure()) return member.signature().size();
  return member.signature().size() + kBytesPerEntry + member.departure().signature().size() +
         member.departure().starts().size();
}

uint64_t extra_bytes_of(const StoredSegment& segment) {
  uint64_t bytes = segment.omitted.count() * kBytesPerMaskedRange;
  if (!segment.release.empty()) bytes += kBytesPerRelease + segment.release.size();
  if (segment.generation == Serial{}) return bytes;
  bytes += kBytesPerGeneration + segment.generation_signature.size() +
           segment.masked.size() * kBytesPerMaskedRange;
  for (const StoredSegment::Variant& variant : segment.variants) {
    if (variant.former) bytes += kBytesPerFormerVariant + variant.former->signature.size();
  }
  return bytes;
}

// A variant takes no more of a checkpoint than two blocks do.
uint64_t blocks_in(const StoredSegment& segment) {
  return segment.blocks.size() + 2 * segment.variants.size();
}

// Release 0.1.0 also kept what pool nodes knew of each other's disks.
bool is_obsolete(const pb::PoolChange& change) {
  const auto& unknown = pb::PoolChange::GetReflection()->GetUnknownFields(change);
  return !unknown.empty() &&
         pb::PoolChange::descriptor()->IsReservedNumber(unknown.field(0).number());
}

// The entry after `cursor`, which moves on to it.
template <class Key, class Value>
const std::pair<const Key, Value>* step(const std::map<Key, Value>& map,
                                        std::optional<Key>& cursor) {
  const auto next = cursor ? map.upper_bound(*cursor) : map.begin();
  if (next == map.end()) return nullptr;
  cursor = next->first;
  return &*next;
}

template <class Message>
const Message& or_empty(const std::map<OwnerId, Message>& messages, OwnerId owner) {
  const auto found = messages.find(owner);
  return found == messages.end() ? Message::default_instance() : found->second;
}

}  // namespace

const pb::PoolChange::Progress& PoolState::legacy_progress_of(OwnerId owner) const {
  return or_empty(progress_, owner);
}

const pb::SealedHead& PoolState::head_of(OwnerId owner) const { return or_empty(heads_, owner); }

const pb::Bequest& PoolState::bequest_of(OwnerId owner) const { return or_empty(bequests_, owner); }

const pb::SealedHead& PoolState::root_head_of(OwnerId owner) const {
  return or_empty(root_heads_, owner);
}

const pb::HostSignature& PoolState::fence_proof_of(OwnerId owner) const {
  return or_empty(fence_proofs_, owner);
}

const pb::SealedManifest& PoolState::manifest_of(OwnerId owner) const {
  return or_empty(manifests_, owner);
}

const pb::Order* PoolState::retirement_of(const std::string& node) const {
  const auto found = orders_.find({node, true});
  return found == orders_.end() ? nullptr : &found->second;
}

uint32_t PoolState::leavers() const {
  return std::ranges::count_if(
      members_, [](const auto& entry) { return entry.second.state() == pb::PoolMember::LEFT; });
}

void PoolState::apply(ByteView encoded) {
  pb::PoolChange change;
  ensure(change.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())),
         "the journal returns the changes that it was given");
  const size_t segments_to_free = tuning::kCatalogSegmentsFreedPerChange +
                                  change.catalog().update().catalog().segments_size() +
                                  change.draft().update().catalog().segments_size();
  catalogs_.free_erased(segments_to_free);
  drafts_.free_erased(segments_to_free);
  switch (change.body_case()) {
    case pb::PoolChange::kAddSegment:
      return add_segment(change.add_segment());
    case pb::PoolChange::kRelease:
      return set_release(change.release());
    case pb::PoolChange::kDropSegment:
      return drop_segment(decode(change.drop_segment()));
    case pb::PoolChange::kCatalog:
      if (is_retired(OwnerId{change.catalog().owner()})) return;
      return catalogs_.apply(change.catalog());
    case pb::PoolChange::kDraft:
      if (is_retired(OwnerId{change.draft().owner()})) return;
      return drafts_.apply(change.draft());
    case pb::PoolChange::kAdoptDraft:
      return catalogs_.take_from(drafts_, OwnerId{change.adopt_draft()});
    case pb::PoolChange::kDiscardDraft:
      return drafts_.erase(OwnerId{change.discard_draft()});
    case pb::PoolChange::kReservation:
      if (is_retired(OwnerId{change.reservation().owner()})) return;
      reservations_[OwnerId{change.reservation().owner()}] = {
          change.reservation().reservation_bytes(), change.reservation().overbooked(),
          change.reservation().leavers_covered()};
      return;
    case pb::PoolChange::kFence:
      return set_fence(change.fence());
    case pb::PoolChange::kProgress:
      return raise_progress(change.progress());
    case pb::PoolChange::kWitness:
      witness_ = change.witness();
      return;
    case pb::PoolChange::kRecordLog:
      if (!change.record_log().extents().empty()) record_log_.Clear();
      return record_log_.MergeFrom(change.record_log());
    case pb::PoolChange::kHead:
      return set_head(OwnerId{change.head().owner()}, change.head().head());
    case pb::PoolChange::kBequest:
      if (is_retired(OwnerId{change.bequest().owner()})) return;
      bequests_[OwnerId{change.bequest().owner()}] = change.bequest().bequest();
      return;
    case pb::PoolChange::kRootHead:
      if (is_retired(OwnerId{change.root_head().owner()})) return;
      root_heads_[OwnerId{change.root_head().owner()}] = change.root_head().head();
      return;
    case pb::PoolChange::kManifest:
      return set_manifest(OwnerId{change.manifest().owner()}, change.manifest().manifest());
    case pb::PoolChange::kMember:
      proof_bytes_ += proof_bytes_of(change.member()) -
                      proof_bytes_of(members_[PoolNodeId{change.member().id()}]);
      members_[PoolNodeId{change.member().id()}] = change.member();
      return;
    case pb::PoolChange::kSilentPeers:
      silent_peers_.clear();
      for (const auto& peer : change.silent_peers().peers())
        silent_peers_[PoolNodeId{peer.node()}] = std::chrono::seconds(peer.seconds());
      return;
    case pb::PoolChange::kRecoveryPhase:
      recovery_phase_ = change.recovery_phase();
      return;
    case pb::PoolChange::kOrder:
      orders_[key_of(change.order())] = change.order();
      return;
    case pb::PoolChange::kRetiredHost:
      return retire_host(change.retired_host());
    case pb::PoolChange::kSignatureSample:
      return set_signature_sample(change.signature_sample());
    case pb::PoolChange::BODY_NOT_SET:
      ensure(is_obsolete(change), "the journal holds only changes that this format knows");
  }
}

void PoolState::add_segment(const pb::StoredSegment& encoded) {
  StoredSegment decoded = decode(encoded);
  std::unique_lock lock(mutex_);
  StoredSegment& segment = segments_[decode(encoded.key())];
  const StoredSegment former = std::exchange(segment, std::move(decoded));
  lock.unlock();
  const auto list = [key = decode(encoded.key())](std::set<SegmentKey>& keys, bool is_among) {
    is_among ? void(keys.insert(key)) : void(keys.erase(key));
  };
  list(had_holes_, segment.had_holes);
  list(packed_, segment.is_packed());
  list(released_, !segment.release.empty() && !segment.is_release_used);
  blocks_ += blocks_in(segment) - blocks_in(former);
  extra_bytes_ += extra_bytes_of(segment) - extra_bytes_of(former);
  if (on_add_) on_add_(decode(encoded.key()), former);
}

// The copy may have been refilled or replaced since the change was appended.
void PoolState::set_release(const pb::PoolChange::SegmentRelease& change) {
  const auto found = segments_.find(decode(change.key()));
  pb::Release release;
  if (found == segments_.end() || !release.ParseFromString(change.release()) ||
      !found->second.gains_by(release))
    return;
  auto& [key, segment] = *found;
  const std::scoped_lock lock(mutex_);
  extra_bytes_ -= extra_bytes_of(segment);
  segment.release = change.release();
  segment.is_release_used = false;
  extra_bytes_ += extra_bytes_of(segment);
  released_.insert(key);
}

void PoolState::drop_segment(SegmentKey key) {
  std::unique_lock lock(mutex_);
  const auto gone = segments_.extract(key);
  lock.unlock();
  if (!gone) return;
  had_holes_.erase(key);
  packed_.erase(key);
  released_.erase(key);
  blocks_ -= blocks_in(gone.mapped());
  extra_bytes_ -= extra_bytes_of(gone.mapped());
  if (on_drop_) on_drop_(key, gone.mapped());
}

void PoolState::set_fence(const pb::PoolChange::Fence& fence) {
  const OwnerId owner{fence.owner()};
  if (is_retired(owner)) return;
  const std::scoped_lock lock(mutex_);
  fences_[owner] = Epoch{fence.epoch()};
  proof_bytes_ += fence.proof().ByteSizeLong() - fence_proof_of(owner).ByteSizeLong();
  fence_proofs_[owner] = fence.proof();
}

// A counter that combined two would have no signature. So this keeps the highest, and the one that
// shows the latest change.
void PoolState::raise_progress(const pb::PoolChange::Progress& change) {
  if (is_retired(OwnerId{change.owner()})) return;
  pb::PoolChange::Progress& held = progress_[OwnerId{change.owner()}];
  proof_bytes_ -= held.ByteSizeLong();
  held.set_owner(change.owner());
  for (const pb::CommitCounter* it : {&change.counter(), &change.last_changed()}) {
    if (decode(*it) > decode(held.counter())) *held.mutable_counter() = *it;
    if (decode(*it).last_change() > decode(held.last_changed()).last_change())
      *held.mutable_last_changed() = *it;
  }
  if (decode(change.floor().number()) > decode(held.floor().number()))
    *held.mutable_floor() = change.floor();
  proof_bytes_ += held.ByteSizeLong();
}

void PoolState::set_head(OwnerId owner, const pb::SealedHead& head) {
  if (is_retired(owner) || decode(head.number()) <= decode(head_of(owner).number())) return;
  heads_[owner] = head;
  if (const auto replaced = progress_.extract(owner))
    proof_bytes_ -= replaced.mapped().ByteSizeLong();
}

void PoolState::set_manifest(OwnerId owner, const pb::SealedManifest& manifest) {
  const pb::SealedManifest& held = manifest_of(owner);
  if (is_retired(owner) || decode(manifest.number()) <= decode(held.number())) return;
  manifest_bytes_ += manifest.ByteSizeLong() - held.ByteSizeLong();
  manifests_[owner] = manifest;
}

void PoolState::set_signature_sample(const pb::PoolChange::SignatureSample& sample) {
  if (is_retired(OwnerId{sample.owner()})) return;
  Bytes& held = signature_samples_[{OwnerId{sample.owner()}, sample.number()}];
  proof_bytes_ += sample.signature().size() - held.size();
  held = sample.signature();
}

// Its segments are dropped one by one afterwards, since the store has to release their blocks.
void PoolState::retire_host(uint32_t host) {
  const std::scoped_lock lock(mutex_);
  retired_hosts_.insert(host);
  const OwnerId owner{host};
  catalogs_.erase(owner);
  drafts_.erase(owner);
  reservations_.erase(owner);
  fences_.erase(owner);
  proof_bytes_ -= fence_proofs_[owner].ByteSizeLong() + progress_[owner].ByteSizeLong();
  fence_proofs_.erase(owner);
  progress_.erase(owner);
  manifest_bytes_ -= manifest_of(owner).ByteSizeLong();
  manifests_.erase(owner);
  heads_.erase(owner);
  root_heads_.erase(owner);
  bequests_.erase(owner);
  for (auto it = signature_samples_.lower_bound({owner, 0});
       it != signature_samples_.end() && it->first.first == owner;
       it = signature_samples_.erase(it))
    proof_bytes_ -= it->second.size();
}

void PoolState::begin_checkpoint() {
  checkpointed_ = {};
  drafts_.begin_checkpoint();
  catalogs_.begin_checkpoint();
}

std::optional<Bytes> PoolState::next_checkpoint_piece() {
  if (!std::exchange(checkpointed_.recovery_phase, true))
    return pool_change::recovery_phase(recovery_phase_);
  if (!std::exchange(checkpointed_.witness, true)) return pool_change::witness(witness_);
  if (!std::exchange(checkpointed_.record_log, true)) return pool_change::record_log(record_log_);
  if (!std::exchange(checkpointed_.silent_peers, true) && !silent_peers_.empty())
    return pool_change::silent_peers(silent_peers_);
  if (const auto* next = step(members_, checkpointed_.member))
    return pool_change::member(next->second);
  if (const auto* next = step(orders_, checkpointed_.order))
    return pool_change::order(next->second);
  const auto host = checkpointed_.retired_host
                        ? retired_hosts_.upper_bound(*checkpointed_.retired_host)
                        : retired_hosts_.begin();
  if (host != retired_hosts_.end()) {
    checkpointed_.retired_host = *host;
    return pool_change::retired_host(*host);
  }
  if (const auto* next = step(fences_, checkpointed_.fence)) {
    return pool_change::fence(next->first, next->second, fence_proof_of(next->first));
  }
  if (const auto* next = step(progress_, checkpointed_.progress)) {
    return pool_change::progress(next->second);
  }
  if (const auto* next = step(heads_, checkpointed_.head))
    return pool_change::head(next->first, next->second);
  if (const auto* next = step(root_heads_, checkpointed_.root_head))
    return pool_change::root_head(next->first, next->second);
  if (const auto* next = step(bequests_, checkpointed_.bequest))
    return pool_change::bequest(next->first, next->second);
  if (const auto* next = step(manifests_, checkpointed_.manifest))
    return pool_change::manifest(next->first, next->second);
  if (const auto* next = step(reservations_, checkpointed_.reservation)) {
    return pool_change::reservation(next->first, next->second);
  }
  if (const auto* next = step(signature_samples_, checkpointed_.signature_sample))
    return pool_change::signature_sample(next->first.first, next->first.second, next->second);
  // The drafts go first. One that is adopted before all its pieces are written is then written as a
  // catalog.
  if (const auto piece = drafts_.next_checkpoint_piece())
    return pool_change::draft(OwnerId{piece->owner()}, piece->update());
  drafts_.skip_checkpoint();
  if (const auto piece = catalogs_.next_checkpoint_piece())
    return pool_change::catalog(OwnerId{piece->owner()}, piece->update());
  if (const auto* next = step(segments_, checkpointed_.segment)) {
    return pool_change::add_segment(next->first, next->second);
  }
  return std::nullopt;
}

// What comes before the drafts is little, and is simply written again.
void PoolState::resume_checkpoint(ByteView piece) {
  pb::PoolChange change;
  change.ParseFromArray(piece.data(), static_cast<int>(piece.size()));
  if (change.has_draft()) drafts_.resume_checkpoint(change.draft());
  if (change.has_catalog() || change.has_add_segment()) drafts_.skip_checkpoint();
  if (change.has_catalog()) catalogs_.resume_checkpoint(change.catalog());
  if (change.has_add_segment()) {
    catalogs_.skip_checkpoint();
    checkpointed_.segment = decode(change.add_segment().key());
  }
}

uint64_t PoolState::checkpoint_bytes_for(uint64_t segments, uint64_t blocks) {
  return segments * kBytesPerEntry + blocks * kBytesPerBlock;
}

uint64_t PoolState::checkpoint_bytes() const {
  const uint64_t entries = 4 + heads_.size() + reservations_.size() + fences_.size() +
                           retired_hosts_.size() + 2 * orders_.size() + progress_.size() +
                           silent_peers_.size() + manifests_.size() + signature_samples_.size();
  return entries * kBytesPerEntry +
         checkpoint_bytes_for(segments_.size(), blocks_ + record_log_.extents_size()) +
         extra_bytes_ + manifest_bytes_ + proof_bytes_ + catalogs_.checkpoint_bytes() +
         drafts_.checkpoint_bytes() + members_.size() * kBytesPerMember +
         heads_.size() * kMaxSealedHeadBytes +
         bequests_.size() * (kBytesPerEntry + kMaxBequestBytes) +
         root_heads_.size() * (kBytesPerEntry + kMaxSealedHeadBytes);
}

}  // namespace tierswap
