#include "host/ledger/root.h"

#include <fmt/format.h>
#include <openssl/crypto.h>

#include "format/plain.h"
#include "format/record.h"
#include "format/serial.h"
#include "registry/signatures.h"

namespace tierswap {
namespace {

constexpr ByteView kHead = "head";
constexpr ByteView kRoot = "root";

Bytes tag_of(const LedgerOwner& owner, ByteView kind, ByteView bytes) {
  return ledger_tag(owner.secret, Bytes(kind).append(view_of(owner.id)).append(bytes));
}

bool has_tag(const LedgerOwner& owner, ByteView kind, ByteView bytes, ByteView tag) {
  const Bytes expected = tag_of(owner, kind, bytes);
  return tag.size() == expected.size() &&
         CRYPTO_memcmp(tag.data(), expected.data(), tag.size()) == 0;
}

bool open_head(const LedgerOwner& owner, const pb::SealedHead& sealed, pb::LedgerHead& head) {
  return has_tag(owner, kHead, sealed.head(), sealed.tag()) && head.ParseFromString(sealed.head());
}

pb::LedgerRoot legacy_root(const pb::DiskRecord& record) {
  pb::LedgerRoot root;
  root.set_epoch(std::to_underlying(make_epoch(record.issued(), 0)));
  root.set_machine(record.machine());
  add_legacy_counter(*root.mutable_head(), counter_in(record));
  *root.mutable_head()->mutable_catalog_floor() = record.catalog_floor().number();
  return root;
}

Result<pb::LedgerRoot> open_root(Signer& signer, const LedgerOwner& owner,
                                 const pb::DiskRecord& record) {
  if (record.ledger_root().empty()) {
    if (const auto genuine = verified(signer, owner.id, record); !genuine) return fail(genuine);
    return legacy_root(record);
  }
  pb::LedgerRoot root;
  if (has_tag(owner, kRoot, record.ledger_root(), record.ledger_tag()) &&
      root.ParseFromString(record.ledger_root()))
    return root;
  return fail(Code::corrupt,
              fmt::format("etcd's key disks/{} lacks a signature that this build can verify",
                          host_name(owner.id)));
}

}  // namespace

// The run with the higher counter may not have known of the other's last change.
void add_legacy_counter(pb::LedgerHead& head, CommitCounter counter) {
  const CommitCounter known = decode(head.counter());
  CommitCounter furthest = std::max(known, counter);
  if (furthest.is_unchanged())
    furthest.set_unchanged_since(std::max(known.last_change(), counter.last_change()));
  if (furthest != CommitCounter{}) *head.mutable_counter() = encode(furthest);
}

Task<Result<StoredRoot>> read_root(Machine machine, const LedgerOwner& owner) {
  Registry registry(machine.etcd);
  auto record = co_await registry.disk(host_name(owner.id));
  if (!record) co_return fail(record);
  auto root = machine.etcd.unusable_records.note("own signature",
                                                 open_root(machine.signer, owner, *record));
  if (!root) co_return fail(root);
  auto era = co_await registry.era();
  if (!era) co_return fail(era);
  co_return StoredRoot{std::move(*record), std::move(*root), std::move(*era)};
}

Task<Result<StoredRoot>> swap_root(Machine machine, const LedgerOwner& owner, StoredRoot stored,
                                   pb::LedgerRoot root, pb::RollCall roll_call) {
  pb::DiskRecord record;
  record.set_reservation_bytes(stored.record.reservation_bytes());
  // For operators, and for the daemon's registration. The shard goes by the root alone.
  record.set_issued(incarnation_of(Epoch{root.epoch()}));
  record.set_incarnation(root.head().counter().incarnation());
  record.set_commits(root.head().counter().commits());
  record.set_machine(root.machine());
  if (is_legacy(root.head())) *record.mutable_pool_members() = stored.record.pool_members();
  *record.mutable_roll_call() = std::move(roll_call);
  record.set_ledger_root(root.SerializeAsString());
  record.set_ledger_tag(tag_of(owner, kRoot, record.ledger_root()));
  if (root.head().has_number()) *record.mutable_ledger_head() = seal_head(owner, root.head());

  Registry registry(machine.etcd);
  const Result<> swapped = co_await registry.swap_disk(host_name(owner.id), stored.record, record);
  if (!swapped) co_return fail(swapped);
  auto era = co_await registry.era();
  if (!era) co_return fail(era);
  co_return StoredRoot{std::move(record), std::move(root), std::move(*era)};
}

// The former boot is the last that the root does not name otherwise. So a clone that has been
// refused stays so through a reboot of its successor, until that serves.
void name_machine(pb::LedgerRoot& root, const pb::LedgerRoot& former, const LedgerOwner& owner) {
  root.set_machine(std::to_underlying(owner.machine.id));
  root.set_hardware(std::to_underlying(owner.hardware));
  root.set_boot(std::to_underlying(owner.machine.boot));
  root.clear_former_boot();
  for (const uint64_t boot : {former.former_boot(), former.head().boot(), former.boot()}) {
    if (boot != 0 && boot != root.boot() && boot != root.head().boot()) root.set_former_boot(boot);
  }
}

bool is_former_boot(const pb::LedgerRoot& root, BootId boot) {
  return boot != BootId::unknown && boot != BootId{root.boot()} &&
         (boot == BootId{root.former_boot()} || boot == BootId{root.head().boot()});
}

Task<bool> claim_root(Machine machine, const LedgerOwner& owner, StoredRoot stored) {
  pb::LedgerRoot root = stored.root;
  name_machine(root, stored.root, owner);
  pb::RollCall roll_call = stored.record.roll_call();
  const Result<StoredRoot> swapped =
      co_await swap_root(machine, owner, std::move(stored), std::move(root), std::move(roll_call));
  co_return swapped.has_value();
}

pb::LedgerHead blank_head(const LedgerOwner& owner) {
  pb::LedgerHead head;
  head.set_hardware(std::to_underlying(owner.hardware));
  return head;
}

pb::SealedHead seal_head(const LedgerOwner& owner, const pb::LedgerHead& head) {
  pb::SealedHead sealed;
  *sealed.mutable_number() = head.number();
  sealed.set_head(head.SerializeAsString());
  sealed.set_tag(tag_of(owner, kHead, sealed.head()));
  return sealed;
}

Result<pb::LedgerHead> open_copy(Signer& signer, const LedgerOwner& owner, PoolNodeId node,
                                 const pb::LedgerCopy& copy) {
  pb::LedgerHead head;
  const auto is_absent_or_signed = [&](const auto& part) {
    return decode(part.number()) == Serial{} || is_signed(signer, owner.id, part);
  };
  bool is_genuine =
      PoolNodeId{copy.witness().node()} == node && is_absent_or_signed(copy.catalog().catalog()) &&
      is_absent_or_signed(copy.manifest()) && is_absent_or_signed(copy.legacy_floor()) &&
      (copy.fence().epoch() == 0 || proves_epoch(signer, owner.id, copy.fence()));
  if (const pb::SealedHead& sealed = copy.head(); !sealed.head().empty()) {
    is_genuine &= open_head(owner, sealed, head);
  } else {
    *head.mutable_catalog_floor() = copy.legacy_floor().number();
    for (const pb::CommitCounter& counter : copy.legacy_counters()) {
      is_genuine = is_genuine && is_signed(signer, owner.id, counter);
      add_legacy_counter(head, decode(counter));
    }
  }
  Result<pb::LedgerHead> opened = std::move(head);
  if (!is_genuine) {
    opened = fail(Code::corrupt,
                  node_name(node) + " shows a record whose signature this build cannot verify");
  }
  return signer.unusable_answers.note(node_name(node), std::move(opened));
}

std::optional<pb::LedgerHead> open_bequest(const LedgerOwner& owner, const pb::LedgerCopy& copy) {
  pb::LedgerHead head;
  if (!copy.has_bequest() || !open_head(owner, copy.bequest().head(), head)) return {};
  return head;
}

std::vector<pb::LedgerHead> open_root_heads(const LedgerOwner& owner, const pb::LedgerCopy& copy) {
  std::vector<pb::LedgerHead> heads;
  for (const pb::SealedHead& sealed : copy.root_heads()) {
    if (pb::LedgerHead head; open_head(owner, sealed, head)) heads.push_back(std::move(head));
  }
  return heads;
}

}  // namespace tierswap
