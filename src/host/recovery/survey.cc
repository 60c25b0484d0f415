#include "host/recovery/survey.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "format/catalog_digest.h"
#include "format/catalog_update.h"
#include "host/recovery/tuning.h"
#include "registry/signatures.h"

namespace tierswap {

Survey::Node::Node(Machine machine, const pb::PoolMember& member)
    : peer(std::make_shared<Peer>(machine.loop, machine.network, node_name(PoolNodeId{member.id()}),
                                  member.address())) {}

Survey::Survey(Machine machine, const LedgerOwner& owner, const pb::HostChange::Members& remembered)
    : machine_(machine), owner_(owner), began_(machine.loop.now()), changed_(machine.loop) {
  for (const pb::PoolMember& member : remembered.members()) note_member(member, true);
  reading_.emplace().spawn(registry_loop());
}

void Survey::begin_again(std::optional<Epoch> fence) {
  fence_ = fence ? sign_epoch(machine_.signer, *fence) : pb::HostSignature();
  began_ = machine_.loop.now();
  root_.reset();
  ask_again();
  reading_.emplace().spawn(registry_loop());
}

void Survey::ask_again() {
  for (auto& [id, node] : nodes_) {
    node.answer.reset();
    node.asking.emplace().spawn(ask(id, node));
  }
}

void Survey::add_to(Evidence& evidence) const {
  evidence.etcd = root_;
  evidence.is_late = machine_.loop.now() >= began_ + tuning::kObjectionTime;
  if (root_) {
    for (const uint32_t id : root_->record.pool_members()) evidence.members[PoolNodeId{id}];
    for (const pb::Witness& witness : root_->root.set().witnesses())
      evidence.members[PoolNodeId{witness.node()}];
  }
  for (const auto& [id, member] : members_) {
    const auto answer = nodes_.contains(id) ? nodes_.at(id).answer : std::nullopt;
    if (member.state() != pb::PoolMember::LEFT) {
      evidence.members[id] = answer;
      continue;
    }
    evidence.members.erase(id);
    evidence.left.insert(id);
    if (answer) evidence.drained.push_back(*answer);
  }
}

bool Survey::has_heard_every_node() const {
  return std::ranges::all_of(nodes_, [](const auto& it) { return it.second.answer.has_value(); });
}

std::map<PoolNodeId, pb::SealedManifest> Survey::manifests() const {
  std::map<PoolNodeId, pb::SealedManifest> manifests;
  for (const auto& [id, node] : nodes_) {
    if (node.manifest.has_number()) manifests[id] = node.manifest;
  }
  return manifests;
}

pb::HostChange::Members Survey::members() const {
  pb::HostChange::Members members;
  for (const auto& [id, member] : members_) *members.add_members() = member;
  return members;
}

// Only etcd and the disk can change a member, and none comes back once it has left.
void Survey::note_member(const pb::PoolMember& member, bool is_authority) {
  const PoolNodeId id{member.id()};
  const auto known = members_.find(id);
  const bool is_new = known == members_.end();
  if (is_new ? !is_authority && !is_signed(machine_.signer, member)
             : !is_authority || known->second.state() == pb::PoolMember::LEFT)
    return;
  pb::PoolMember& noted = members_[id];
  if (noted.address() != member.address()) nodes_.erase(id);
  noted.set_id(member.id());
  noted.set_address(member.address());
  if (is_authority) {
    noted.set_state(member.state());
    noted.set_retired(member.retired());
  }
  if (noted.state() == pb::PoolMember::LEFT) {
    nodes_.erase(id);
    ask_again();  // START_READS_AGAIN_AFTER_A_DRAIN
    if (noted.retired() || noted.address().empty()) return;
  }
  if (const auto [node, is_added] = nodes_.try_emplace(id, machine_, noted); is_added)
    node->second.asking.emplace().spawn(ask(id, node->second));
}

// The members are read again and again, since an operator may retire the nodes that are down.
Task<> Survey::registry_loop() {
  Registry registry(machine_.etcd);
  for (Retry retry(machine_.loop, tuning::kRecoveryRetry);; co_await retry.wait()) {
    const auto members = co_await registry.pool_members();
    if (!members) continue;
    for (const pb::PoolMember& member : *members) note_member(member, true);
    auto root = co_await read_root(machine_, owner_);
    if (!root) continue;
    root_ = std::move(*root);
    changed_.notify();
  }
}

pb::Request Survey::request() const {
  pb::Request request;
  request.set_owner(std::to_underlying(owner_.id));
  request.set_epoch(fence_.epoch());
  if (fence_.epoch() != 0) *request.mutable_signature() = fence_;
  request.mutable_read_ledger();
  return request;
}

Task<> Survey::ask(PoolNodeId id, Node& node) {
  for (Retry retry(machine_.loop, tuning::kRecoveryRetry);; co_await retry.wait()) {
    const pb::Reply reply =
        co_await node.peer->call_patiently(request(), tuning::kMaxRecoveryCallTimeout);
    if (const pb::HostSignature& later = reply.fence_proof();
        later.epoch() > fence_.epoch() && proves_epoch(machine_.signer, owner_.id, later)) {
      node.answer = {.fence = Epoch{later.epoch()}};
    }
    if (!reply.has_ledger_copy()) continue;
    const pb::LedgerCopy& copy = reply.ledger_copy();
    Result<pb::LedgerHead> head = open_copy(machine_.signer, owner_, id, copy);
    if (members_.at(id).state() == pb::PoolMember::LEFT) {
      if (head)
        node.answer = {
            .witness = copy.witness(), .head = *head, .root_heads = open_root_heads(owner_, copy)};
      continue;
    }
    if (is_signed(machine_.signer, owner_.id, copy.manifest())) node.manifest = copy.manifest();
    if (!head) continue;
    node.answer = {.witness = copy.witness(),
                   .head = std::move(*head),
                   .root_heads = open_root_heads(owner_, copy),
                   .catalog = number_of(copy.catalog()),
                   .fence = Epoch{copy.fence().epoch()},
                   .has_segments = copy.has_segments(),
                   .has_manifest = decode(copy.manifest().number()) != Serial{}};
    if (auto bequeathed = open_bequest(owner_, copy)) {
      node.answer->bequeathed_head = std::move(*bequeathed);
      node.answer->bequest = copy.bequest();
    }
    for (const pb::PoolMember& member : copy.members()) note_member(member, false);
    changed_.notify();
  }
}

// A number stands for one catalog, so the parts that are read under it belong together.
Task<std::optional<pb::Catalog>> Survey::read_highest_catalog() {
  const auto number_on = [](const auto& entry) {
    return entry.second.answer.transform([](const auto& it) { return it.catalog; });
  };
  const auto source = std::ranges::max_element(nodes_, {}, number_on);
  const Serial number = source == nodes_.end() ? Serial{} : number_on(*source).value_or(Serial{});
  if (number == Serial{}) co_return pb::Catalog();
  if (number == decode(catalog_.number())) co_return catalog_;

  const PoolNodeId id = source->first;
  const std::shared_ptr<Peer> peer = source->second.peer;
  pb::Catalog catalog;
  pb::Request part = request();
  for (CatalogCursor cursor; cursor.base == Serial{} || cursor.after != Serial{};) {
    if (cursor.after != Serial{}) rare_path<"recovery: a catalog comes in parts">();
    *part.mutable_read_ledger()->mutable_catalog() = encode(cursor);
    const pb::Reply reply = co_await peer->call_patiently(part, tuning::kMaxRecoveryCallTimeout);
    const pb::CatalogUpdate& update = reply.ledger_copy().catalog();
    if (number_of(update) != number ||
        (is_unfinished(update) && decode(update.up_to()) <= cursor.after)) {
      if (nodes_.contains(id)) nodes_.at(id).answer.reset();
      co_return std::nullopt;
    }
    if (cursor.base == Serial{}) {
      catalog = update.catalog();
    } else {
      catalog.mutable_segments()->MergeFrom(update.catalog().segments());
    }
    cursor = cursor_after(update);
  }
  if (matches_digest(catalog) && is_signed(machine_.signer, owner_.id, catalog))
    co_return catalog_ = std::move(catalog);
  spdlog::warn("{} shows a catalog that this host did not write", node_name(id));
  if (const auto forger = nodes_.find(id); forger != nodes_.end()) {
    forger->second.answer.reset();
    forger->second.asking.reset();
  }
  co_return std::nullopt;
}

}  // namespace tierswap
