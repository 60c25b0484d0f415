#include "pool/witness/ledger_store.h"

#include "format/bequest.h"
#include "format/manifest.h"
#include "pool/store/changes.h"
#include "rpc/server.h"

namespace tierswap {

Task<pb::Reply> LedgerStore::record(OwnerId owner, Epoch epoch, pb::LedgerRecord record) {
  if (record.head().ByteSizeLong() > kMaxSealedHeadBytes)
    co_return error_reply({Code::invalid, "the ledger's head is larger than any host makes"});
  if (bequeathing_.contains(owner) || speaks_for(state_.bequest_of(owner), state_.witness()))
    co_return error_reply({Code::conflict, "this node has drained, and is no witness any more"});
  bypass_log(owner);
  pb::Reply reply;
  pb::LedgerReceipt& receipt = *reply.mutable_ledger_receipt();
  if (record.has_catalog()) receipt.set_refused_catalog(!catalogs_.add(owner, record.catalog()));
  if (record.has_manifest()) add(owner, record.manifest());
  if (record.has_head()) journal_.append(pool_change::head(owner, record.head()));
  co_await journal_.durable();
  *receipt.mutable_witness() = state_.witness();
  *receipt.mutable_head() = state_.head_of(owner).number();
  *receipt.mutable_catalog() = encode(catalogs_.highest_durable(owner));
  *receipt.mutable_manifest() = state_.manifest_of(owner).number();
  if (epoch == fences_.highest(owner) && !receipt.refused_catalog() && !state_.is_retired(owner) &&
      !bequeathing_.contains(owner))
    log_.admit(owner, epoch, receipt, catalogs_.has_room_for(owner, log_.size()));
  co_return reply;
}

Task<pb::Reply> LedgerStore::read(OwnerId owner, pb::ReadLedger request) {
  bypass_log(owner);
  co_await journal_.durable();
  if (!request.vm_name().empty()) co_return find_namesakes(request.vm_name());
  pb::Reply reply;
  pb::LedgerCopy& copy = *reply.mutable_ledger_copy();
  *copy.mutable_witness() = state_.witness();
  if (state_.head_of(owner).has_number()) *copy.mutable_head() = state_.head_of(owner);
  if (state_.manifests().contains(owner)) *copy.mutable_manifest() = state_.manifest_of(owner);
  if (state_.catalogs().contains(owner)) {
    const HeldCatalog& held = state_.catalog_of(owner);
    if (request.has_catalog()) {
      *copy.mutable_catalog() = held.update_for(decode(request.catalog()));
    } else {
      *copy.mutable_catalog()->mutable_catalog() = held.head();
    }
  }
  if (state_.fences().contains(owner)) *copy.mutable_fence() = state_.fence_proof_of(owner);
  copy.set_has_segments(segments_.used_by(owner) > 0);
  for (const auto& [id, member] : state_.members()) {
    if (member.state() != pb::PoolMember::LEFT) *copy.add_members() = member;
  }
  if (state_.bequests().contains(owner)) *copy.mutable_bequest() = state_.bequest_of(owner);
  roots_.add_to(copy, owner);
  add_what_0_1_0_left(owner, copy);
  co_return reply;
}

pb::Reply LedgerStore::find_namesakes(const std::string& name) const {
  pb::Reply reply;
  pb::LedgerCopy::Namesakes& found = *reply.mutable_ledger_copy()->mutable_namesakes();
  for (const auto& [owner, held] : state_.manifests()) {
    const Bytes& encoded = state_.manifest_of(owner).manifest();
    pb::Manifest manifest;
    const bool has_name = encoded.contains(name) && manifest.ParseFromString(encoded) &&
                          std::ranges::count(manifest.vms(), name, &pb::VmSpec::name) > 0;
    has_name ? found.add_hosts_with(host_of(owner)) : found.add_hosts_without(host_of(owner));
  }
  return reply;
}

Task<> LedgerStore::inherit(OwnerId owner, pb::Bequest bequest) {
  if (bequest.head().ByteSizeLong() > kMaxSealedHeadBytes) co_return;
  pb::Bequest& own = pending_bequests_.try_emplace(owner, state_.bequest_of(owner)).first->second;
  if (merge(own, bequest)) journal_.append(pool_change::bequest(owner, own));
  co_await journal_.durable();
}

Task<> LedgerStore::bequeath(OwnerId owner) {
  bequeathing_.insert(owner);
  bypass_log(owner);
  co_await journal_.durable();
  pb::Bequest own;
  *own.mutable_head() = state_.head_of(owner);
  *own.add_witnesses() = state_.witness();
  if (fences_.highest(owner) > Epoch{own.head().number().epoch()})
    own.mutable_witnesses(0)->clear_boot();  // BEQUEST_SHOWS_A_LATER_FENCE
  co_await inherit(owner, std::move(own));
}

Task<> LedgerStore::fold_loop() {
  for (;;) {
    co_await log_.until_fold_is_due();
    fold_log();
    co_await log_.trim();
  }
}

// The log takes differences only while there is room for all that it can hold.
void LedgerStore::fold_log() {
  for (const auto& [owner, record] : log_.take_records()) {
    fold(owner, record);
    if (record.has_catalog() && !catalogs_.has_room_for(owner, log_.size())) bypass_log(owner);
  }
}

void LedgerStore::fold(OwnerId owner, const pb::LedgerRecord& record) {
  if (record.has_catalog()) catalogs_.add_acknowledged(owner, record.catalog());
  if (record.has_head()) journal_.append(pool_change::head(owner, record.head()));
}

void LedgerStore::bypass_log(OwnerId owner) {
  if (const auto record = log_.dismiss(owner)) fold(owner, *record);
}

void LedgerStore::add_what_0_1_0_left(OwnerId owner, pb::LedgerCopy& copy) const {
  const pb::PoolChange::Progress& left = state_.legacy_progress_of(owner);
  if (left.has_counter()) *copy.add_legacy_counters() = left.counter();
  if (left.has_last_changed()) *copy.add_legacy_counters() = left.last_changed();
  if (left.has_floor()) *copy.mutable_legacy_floor() = left.floor();
}

// A host must be able to start and to add VMs in a full pool, so a manifest may use the reserve.
// But it leaves half of what is free, or the journal could run out.
bool LedgerStore::add(OwnerId owner, const pb::SealedManifest& manifest) {
  const pb::SealedManifest& held = state_.manifest_of(owner);
  if (decode(manifest.number()) <= decode(held.number())) return true;
  const uint64_t bytes = manifest.ByteSizeLong();
  const uint64_t growth = bytes - std::min(bytes, held.ByteSizeLong());
  if (bytes > kMaxManifestBytes + kManifestSealBytes + kMaxHostSignatureBytes ||
      (bytes > kBlockSize &&
       2 * Journal::room_for_state(growth) > journal_.free_extents() * journal_.extent_bytes()))
    return false;
  journal_.append(pool_change::manifest(owner, manifest));
  return true;
}

}  // namespace tierswap
