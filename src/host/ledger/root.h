// The stored forms of a host's head and root (lab/spec/ledger.md). Both bear a tag under the host's
// secret, so neither a pool node nor a member of etcd can make one up. What release 0.1.0 stored in
// their place is translated here, and nowhere else.
#pragma once

#include "base/hardware_id.h"
#include "format/ledger.pb.h"
#include "io/machine.h"
#include "registry/registry.h"

namespace tierswap {

struct LedgerOwner {
  OwnerId id{};
  Bytes secret;
  HostMachine machine;
  bool has_pool = true;  // If so, an empty list of pool members proves nothing.
  HardwareId hardware = HardwareId::unknown;
  bool looks_like_its_clones = false;
  bool is_standalone = false;  // Its etcd is its machine's alone, so it can have no rival.
};

// One reading of etcd.
struct StoredRoot {
  pb::DiskRecord record;
  pb::LedgerRoot root;
  pb::Era era;  // Read last, so the root is no older than this era.
};

// Fails if etcd does not answer, or if the host has not written what it holds.
Task<Result<StoredRoot>> read_root(Machine machine, const LedgerOwner& owner);
// Replaces `stored`, and returns what etcd then has.
Task<Result<StoredRoot>> swap_root(Machine machine, const LedgerOwner& owner, StoredRoot stored,
                                   pb::LedgerRoot root, pb::RollCall roll_call);

// Says in a root that follows `former` where the host now runs. It must have its head already.
void name_machine(pb::LedgerRoot& root, const pb::LedgerRoot& former, const LedgerOwner& owner);
// Whether the root shows that another boot has come after this one.
bool is_former_boot(const pb::LedgerRoot& root, BootId boot);
// Names the owner's machine in the stored root, and changes nothing else. A start without an epoch
// calls for a rival in this way, and the one that has the root's epoch answers in the same way.
Task<bool> claim_root(Machine machine, const LedgerOwner& owner, StoredRoot stored);
inline bool calls_for_rival(const pb::LedgerRoot& root, Epoch own, const HostMachine& machine) {
  return Epoch{root.epoch()} == own && BootId{root.boot()} != machine.boot;
}

pb::LedgerHead blank_head(const LedgerOwner& owner);
pb::SealedHead seal_head(const LedgerOwner& owner, const pb::LedgerHead& head);
// The head in a pool node's answer, or an empty one. Fails unless the host has written every part
// of that answer, and the node then counts as silent.
Result<pb::LedgerHead> open_copy(Signer& signer, const LedgerOwner& owner, PoolNodeId node,
                                 const pb::LedgerCopy& copy);
// The heads that the node has seen in etcd. It cannot check them, so forged ones are just left out.
std::vector<pb::LedgerHead> open_root_heads(const LedgerOwner& owner, const pb::LedgerCopy& copy);
// Nothing if the node shows no bequest, or a forged one.
std::optional<pb::LedgerHead> open_bequest(const LedgerOwner& owner, const pb::LedgerCopy& copy);

// Such a head names no witnesses. Its evidence may be on any majority of the pool.
inline bool is_legacy(const pb::LedgerHead& head) {
  return head.has_counter() && !head.has_witness_set();
}
void add_legacy_counter(pb::LedgerHead& head, CommitCounter counter);

}  // namespace tierswap
