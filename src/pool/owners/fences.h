// The highest epoch that this node has seen from each owner. Requests from a lower one come from a
// daemon that has been replaced, and are refused.
//
// Invariant: a higher epoch takes effect at once, and is in the journal ahead of anything done
// under it.
//
// A fence is kept with its *proof*, a signature that the owner made in that epoch. A host steps
// down for nothing less.
#pragma once

#include "pool/store/changes.h"
#include "registry/signatures.h"

namespace tierswap {

class Fences {
 public:
  Fences(Journal& journal, const PoolState& state) : journal_(journal) {
    for (const auto& [owner, epoch] : state.fences())
      fences_[owner] = {epoch, state.fence_proof_of(owner)};
  }

  // Only on the owner's own word: `proof` has come from the owner, or has been checked.
  void raise(OwnerId owner, Epoch epoch, const pb::HostSignature& proof) {
    if (epoch <= Epoch{proof_of(owner).epoch()}) return;
    Fence& fence = fences_[owner];
    const bool is_proof =
        Epoch{proof.epoch()} == epoch && proof.ByteSizeLong() <= kMaxHostSignatureBytes;
    if (epoch <= fence.epoch && !is_proof) return;
    fence.epoch = std::max(fence.epoch, epoch);
    if (is_proof) fence.proof = proof;
    journal_.append(pool_change::fence(owner, fence.epoch, fence.proof));
    if (on_raise) on_raise(owner, fence.epoch);
  }

  Epoch highest(OwnerId owner) const { return of(owner).epoch; }
  const pb::HostSignature& proof_of(OwnerId owner) const { return of(owner).proof; }

  void forget(OwnerId retired) { fences_.erase(retired); }

  std::function<void(OwnerId, Epoch)> on_raise;  // For whoever answers owners off the loop.

 private:
  struct Fence {
    Epoch epoch{};
    pb::HostSignature proof;
  };

  const Fence& of(OwnerId owner) const {
    static const Fence none;
    const auto found = fences_.find(owner);
    return found == fences_.end() ? none : found->second;
  }

  Journal& journal_;
  std::map<OwnerId, Fence> fences_;
};

}  // namespace tierswap
