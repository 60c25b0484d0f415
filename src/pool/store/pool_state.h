// Everything that a pool node keeps durable, as of the last commit. Only the journal changes it:
// other parts append a change (changes.h), which is applied here once it is durable. A part that
// must act on a pending change keeps its own, newer copy.
#pragma once

#include <map>
#include <set>
#include <shared_mutex>

#include "pool/store/catalog_table.h"
#include "pool/store/stored_segment.h"

namespace tierswap {

// What an owner has reserved on this node. See pool/owners/grants.h.
struct Reservation {
  uint64_t bytes = 0;
  bool overbooked = false;
  uint32_t leavers_covered = 0;  // How many members had left when it last had all of its shares.

  bool operator==(const Reservation&) const = default;
};

inline constexpr size_t kMaxSealedHeadBytes = 256;

class PoolState : public Journaled {
 public:
  using Segments = std::map<SegmentKey, StoredSegment>;
  using SilentPeers = std::map<PoolNodeId, std::chrono::seconds>;
  using SignatureSamples = std::map<std::pair<OwnerId, uint32_t>, Bytes>;
  using DropHandler = std::function<void(SegmentKey, const StoredSegment&)>;

  explicit PoolState(uint32_t catalog_part_segments = kSegmentsPerCatalogPart)
      : catalogs_(catalog_part_segments), drafts_(catalog_part_segments) {}

  const pb::Witness& witness() const { return witness_; }
  // While it holds this, another thread than the loop may use segments(), fences() and
  // is_retired().
  std::shared_lock<std::shared_mutex> lock_for_reads() const { return std::shared_lock(mutex_); }

  const pb::PoolChange::RecordLog& record_log() const { return record_log_; }
  const Segments& segments() const { return segments_; }
  const std::set<SegmentKey>& segments_that_had_holes() const { return had_holes_; }
  const std::set<SegmentKey>& packed_segments() const { return packed_; }
  const std::set<SegmentKey>& segments_with_unused_releases() const { return released_; }
  const std::map<OwnerId, HeldCatalog>& catalogs() const { return catalogs_.all(); }
  const CatalogTable& drafts() const { return drafts_; }
  const std::map<OwnerId, Reservation>& reservations() const { return reservations_; }
  const std::map<OwnerId, Epoch>& fences() const { return fences_; }
  const std::map<OwnerId, pb::SealedManifest>& manifests() const { return manifests_; }
  const SignatureSamples& signature_samples() const { return signature_samples_; }
  const std::map<PoolNodeId, pb::PoolMember>& members() const { return members_; }
  const SilentPeers& silent_peers() const { return silent_peers_; }
  // The operator's orders, by the node's name and by whether they retire it or drain it.
  using Orders = std::map<std::pair<std::string, bool>, pb::Order>;
  static Orders::key_type key_of(const pb::Order& order) {
    return {order.node(), order.kind() != pb::Order::DRAIN};
  }
  const Orders& orders() const { return orders_; }
  const pb::Order* retirement_of(const std::string& node) const;
  const std::set<uint32_t>& retired_hosts() const { return retired_hosts_; }
  uint32_t catalog_part_segments() const { return catalogs_.part_segments(); }
  pb::RecoveryPhase recovery_phase() const { return recovery_phase_; }
  bool catching_up() const { return recovery_phase_ == pb::CATCHING_UP; }

  uint32_t leavers() const;  // How many members have left.

  const HeldCatalog& catalog_of(OwnerId owner) const { return catalogs_.of(owner); }
  bool is_retired(OwnerId owner) const { return retired_hosts_.contains(host_of(owner)); }
  const pb::HostSignature& fence_proof_of(OwnerId owner) const;  // Empty if there is none.
  const pb::PoolChange::Progress& legacy_progress_of(
      OwnerId owner) const;                                 // As release 0.1.0 left it.
  const pb::SealedHead& head_of(OwnerId owner) const;       // Empty if there is none.
  const pb::SealedHead& root_head_of(OwnerId owner) const;  // The highest seen in etcd.
  const std::map<OwnerId, pb::SealedHead>& heads() const { return heads_; }
  const std::map<OwnerId, pb::Bequest>& bequests() const { return bequests_; }
  const pb::Bequest& bequest_of(OwnerId owner) const;
  const pb::SealedManifest& manifest_of(OwnerId owner) const;  // Empty if there is none.
  bool proves_dead(SegmentKey key) const { return catalog_of(key.owner).proves_dead(key.name); }

  // Set after the replay.
  void on_drop(DropHandler handler) { on_drop_ = std::move(handler); }
  // Called with what was known of a segment before a change that adds or replaces it.
  void on_add(DropHandler handler) { on_add_ = std::move(handler); }

  void apply(ByteView encoded) override;
  void begin_checkpoint() override;
  std::optional<Bytes> next_checkpoint_piece() override;
  void resume_checkpoint(ByteView piece) override;
  uint64_t checkpoint_bytes() const override;
  // What so many segments, with so many blocks in all, add to checkpoint_bytes().
  static uint64_t checkpoint_bytes_for(uint64_t segments, uint64_t blocks);

 private:
  void add_segment(const pb::StoredSegment& encoded);
  void set_release(const pb::PoolChange::SegmentRelease& change);
  void drop_segment(SegmentKey key);
  void set_fence(const pb::PoolChange::Fence& fence);
  void raise_progress(const pb::PoolChange::Progress& change);
  void set_head(OwnerId owner, const pb::SealedHead& head);
  void set_manifest(OwnerId owner, const pb::SealedManifest& manifest);
  void set_signature_sample(const pb::PoolChange::SignatureSample& sample);
  void retire_host(uint32_t host);

  pb::Witness witness_;
  mutable std::shared_mutex mutex_;
  pb::PoolChange::RecordLog record_log_;
  Segments segments_;
  std::set<SegmentKey> had_holes_;
  std::set<SegmentKey> packed_;
  std::set<SegmentKey> released_;
  CatalogTable catalogs_;
  CatalogTable drafts_;
  std::map<OwnerId, Reservation> reservations_;
  std::map<OwnerId, Epoch> fences_;
  std::map<OwnerId, pb::HostSignature> fence_proofs_;
  std::map<OwnerId, pb::PoolChange::Progress> progress_;
  std::map<OwnerId, pb::SealedHead> heads_;
  std::map<OwnerId, pb::SealedHead> root_heads_;
  std::map<OwnerId, pb::Bequest> bequests_;
  std::map<OwnerId, pb::SealedManifest> manifests_;
  SignatureSamples signature_samples_;
  std::map<PoolNodeId, pb::PoolMember> members_;
  SilentPeers silent_peers_;
  Orders orders_;
  std::set<uint32_t> retired_hosts_;
  pb::RecoveryPhase recovery_phase_ = pb::WHOLE;

  uint64_t blocks_ = 0;
  uint64_t extra_bytes_ = 0;  // What refills and releases add to a checkpoint.
  uint64_t manifest_bytes_ = 0;
  uint64_t proof_bytes_ = 0;  // Of the signed counters, and the fences' and members' signatures.
  DropHandler on_drop_;
  DropHandler on_add_;

  // How far the checkpoint has come.
  struct Checkpointed {
    bool recovery_phase = false;
    bool witness = false;
    bool record_log = false;
    bool silent_peers = false;
    std::optional<PoolNodeId> member;
    std::optional<Orders::key_type> order;
    std::optional<uint32_t> retired_host;
    std::optional<OwnerId> fence;
    std::optional<OwnerId> progress;
    std::optional<OwnerId> head;
    std::optional<OwnerId> root_head;
    std::optional<OwnerId> bequest;
    std::optional<OwnerId> manifest;
    std::optional<OwnerId> reservation;
    std::optional<SignatureSamples::key_type> signature_sample;
    std::optional<SegmentKey> segment;
  } checkpointed_;
};

}  // namespace tierswap
