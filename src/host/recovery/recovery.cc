#include "host/recovery/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "base/size.h"
#include "format/bitmap.h"
#include "format/catalog_digest.h"
#include "format/catalog_update.h"
#include "format/manifest.h"
#include "format/plain.h"
#include "host/index/changes.h"
#include "host/pool_client/refusal_log.h"
#include "host/recovery/tuning.h"
#include "host/store/capacity.h"
#include "host/swap/swap_space.h"
#include "io/gather.h"

namespace tierswap {
namespace {

uint64_t current_pages(const pb::Catalog::Segment& segment) {
  uint64_t pages = 0;
  for (const char byte : segment.current()) pages += std::popcount(static_cast<uint8_t>(byte));
  return pages;
}

std::string size_of_pages(const auto& segments) {
  uint64_t pages = 0;
  for (const pb::Catalog::Segment& segment : segments) pages += current_pages(segment);
  return format_size(pages * kPageSize);
}

// Catalogs move between nodes. One could be missed at both ends, but only if a node lost its disk
// or paired anew while the answers were coming in.
bool is_same_run(const std::pair<const PoolNodeId, pb::DiskRecord>& before,
                 const std::pair<const PoolNodeId, pb::DiskRecord>& after) {
  return before.first == after.first && before.second.issued() == after.second.issued() &&
         before.second.term() == after.second.term();
}

}  // namespace

Recovery::Recovery(Machine machine, Host host, PoolLinks& links, Index& index,
                   IndexWriter& index_writer, uint64_t& corrupt_reads, StartWait& wait)
    : loop_(machine.loop),
      host_(std::move(host)),
      nvm_bytes_(machine.nvm.size()),
      registry_(machine.etcd),
      links_(links),
      index_(index),
      index_writer_(index_writer),
      reader_(machine.loop, links, index.segments(), corrupt_reads),
      wait_(wait),
      call_timeout_(tuning::kRecoveryCallTimeout) {}

Task<> Recovery::run() {
  std::vector<pb::VmSpec> listed_vms;
  const pb::Catalog catalog = co_await find_vms_and_catalog(listed_vms);
  horizon_ = decode(catalog.horizon());

  pb::HostChange change;
  Footprint vms;
  // The index keeps only the last removals, so the manifest's go first, and in their order.
  for (const pb::VmSpec& spec : manifest_.vms()) {
    if (spec.is_removed()) change.add_vms_being_removed(spec.id());
  }
  for (const pb::VmSpec& spec : listed_vms) {
    if (spec.is_removed() || shows_removed(manifest_, spec)) {
      removed_vms_.insert(VmId{spec.id()});
      if (std::ranges::count(change.vms_being_removed(), spec.id()) == 0)
        change.add_vms_being_removed(spec.id());  // So that the host goes on telling others of it.
      continue;
    }
    add_vm(change, spec, PageLocation::lost());
    vms += Footprint::of_vm(spec.size_bytes(), spec.quota_bytes());
  }
  if (const auto fits = check_recovery_fits(vms, nvm_bytes_); !fits) {
    co_await loop_.halt(fits.error().message);
  }
  co_await add_segments(catalog, std::move(change));

  wait_.set("the pool, to list its pages after losing its disk");
  co_await adopt_all({catalog.segments().begin(), catalog.segments().end()});
  wait_.set("etcd, to list the VMs that it has removed");
  co_await account_for_unknown_vms();
  co_await fit_quotas();
  wait_.set("the pool, to read whose pages it has after losing its disk");
  co_await learn_guests();
}

Task<> Recovery::learn_guests() {
  pb::HostChange change;
  for (auto& [id, vm] : index_.vms()) {
    VmState::Guest guest{.swap_outs = index_writer_.swap_out_base()};
    if (vm.spec.is_memory()) guest.id = co_await read_guest_mark(vm);
    for (const auto& missed : manifest_.missed()) {
      if (VmId{missed.vm()} != id) continue;
      guest.missed_after = missed.after();
      guest.missed_up_to = missed.up_to();
    }
    add_guest(change, id, guest);
  }
  index_writer_.append(change);
  co_await index_writer_.durable();
}

// A guest stores nothing until the pages of the one before it are in no catalog, so any record will
// do. Zero if the first few cannot be read.
Task<uint32_t> Recovery::read_guest_mark(VmState& vm) {
  const PageTable& table = vm.table;
  uint32_t mark = 0;
  int attempts = 0;
  for (PageNo page = 0; (page = table.first_in_use({page, table.pages() - page})) < table.pages();
       ++page) {
    const auto [version, place] = table.get(page);
    if (!place.in_pool()) continue;
    if (++attempts > tuning::kGuestMarkAttempts) break;
    const auto accept = [&](ByteView record, Serial) {
      if (!vm.cipher.open(page, version, record)) return false;
      mark = load<RecordHeader>(record).guest;
      return true;
    };
    const Serial segment = index_.segments().at(place.segment()).name;
    if (co_await reader_.read({segment, place.offset(), place.length(), accept},
                              loop_.now() + call_timeout_)) {
      break;
    }
  }
  co_return mark;
}

Task<> Recovery::find_moved_pages() {
  has_index_ = true;
  wait_.set("etcd and all pool nodes but one, " + purpose());
  pb::Catalog catalog = co_await find_catalog(/*has_vms=*/true);
  Listed moved_into;
  for (const pb::Catalog::Segment& listed : catalog.segments()) {
    const Segment* own = index_.segments().find(decode(listed.name()));
    for (uint32_t slot = 0; slot < listed.slots(); ++slot) {
      if (!test_bit(listed.current(), slot) || (own && test_bit(own->current, slot))) continue;
      moved_into.push_back(listed);
      break;
    }
  }
  if (!moved_into.empty()) rare_path<"recovery: a disk that comes back finds moved pages">();
  catalog.mutable_segments()->Assign(moved_into.begin(), moved_into.end());
  co_await add_segments(catalog, {});
  co_await adopt_all(std::move(moved_into));
}

std::string Recovery::purpose() const {
  return has_index_ ? "to find the pages that it moved while it ran on another disk"
                    : "to recover after losing its disk";
}

// The first commit also has `change`.
Task<> Recovery::add_segments(const pb::Catalog& catalog, pb::HostChange change) {
  SegmentTable& segments = index_.segments();
  for (const auto& [node, known] :
       std::map(catalog.incarnations().begin(), catalog.incarnations().end())) {
    links_.note_incarnation(node, known);
  }
  for (const auto& listed : catalog.segments()) {
    const auto known = segments.by_name().find(decode(listed.name()));
    add_segment(
        change, known == segments.by_name().end() ? segments.reserve_handle() : known->second,
        {decode(listed.name()), listed.bytes(), listed.slots(), decode(listed.generation())});
    if (change.segments_added_size() < tuning::kRecoveredSegmentsPerCommit) continue;
    index_writer_.append(std::exchange(change, {}));
    co_await index_writer_.durable();
  }
  index_writer_.append(change);
  co_await index_writer_.durable();
}

// Without a VM's record its pages cannot be served. If the VM was not removed, then no manifest has
// told of it, and etcd has forgotten it. A later backup could still bring it back.
Task<> Recovery::account_for_unknown_vms() {
  for (Retry retry(loop_, tuning::kRecoveryRetry); !unknown_pages_.empty(); co_await retry.wait()) {
    const auto removed = co_await registry_.tombstones(links_.owner());
    if (!removed) continue;
    std::erase_if(unknown_pages_,
                  [&](const auto& entry) { return removed->contains(entry.first); });
    if (unknown_pages_.empty() || take_order_to_discard()) co_return;
    uint64_t pages = 0;
    for (const auto& [vm, count] : unknown_pages_) pages += count;
    wait_.set(
        fmt::format(
            "an operator: it has lost its disk, and the pool holds pages of {} VMs that etcd "
            "does not list. If etcd has a later backup, restore that and restart this daemon",
            unknown_pages_.size()),
        pb::DISCARD_PAGES,
        fmt::format("The {} of pages of those VMs are deleted. All other pool pages come back.",
                    format_size(pages * kPageSize)));
  }
}

bool Recovery::take_order_to_discard() {
  if (!wait_.take(pb::DISCARD_PAGES)) return false;
  has_discarded_ = true;
  return true;
}

// The registry may hold a lower quota that never came into force, and that the VM has outgrown.
Task<> Recovery::fit_quotas() {
  pb::HostChange change;
  for (const auto& [id, vm] : index_.vms()) {
    if (vm.used_pages() * kPageSize <= vm.spec.quota_bytes()) continue;
    pb::VmSpec& spec = *change.add_quotas_changed() = vm.spec;
    spec.set_quota_bytes(vm.used_pages() * kPageSize);
    spdlog::warn("VM {} gets a quota of {}, to hold its pages", spec.name(),
                 format_size(spec.quota_bytes()));
  }
  index_writer_.append(change);
  co_await index_writer_.durable();
}

// All that it reads in etcd must be from between the same two restores.
Task<pb::Catalog> Recovery::find_vms_and_catalog(std::vector<pb::VmSpec>& vms) {
  for (;; restored_.clear()) {
    wait_.set("etcd, to list its VMs after losing its disk");
    const uint64_t restore = co_await read_last_restore();
    vms = co_await read_vms();
    wait_.set("etcd and all pool nodes but one, to recover after losing its disk");
    pb::Catalog catalog = co_await find_catalog(!vms.empty());
    co_await add_forgotten_vms(vms);
    if (co_await read_last_restore() == restore) co_return catalog;
  }
}

Task<uint64_t> Recovery::read_last_restore() {
  for (Retry retry(loop_, tuning::kRecoveryRetry);; co_await retry.wait()) {
    if (const auto era = co_await registry_.era()) co_return era->restore();
  }
}

Task<std::vector<pb::VmSpec>> Recovery::read_vms() {
  for (Retry retry(loop_, tuning::kRecoveryRetry);; co_await retry.wait()) {
    if (auto vms = co_await registry_.vms_of(links_.owner())) co_return std::move(*vms);
  }
}

// A VM that only the manifest lists has been removed if it has a tombstone, or was gone at a later
// sweep of those. Otherwise etcd has been emptied, or restored from before the VM was added.
Task<> Recovery::add_forgotten_vms(std::vector<pb::VmSpec>& vms) {
  const size_t listed = vms.size();
  merge_vms(manifest_, vms);
  for (Retry retry(loop_, tuning::kRecoveryRetry); vms.size() > listed; co_await retry.wait()) {
    const auto removed = co_await registry_.tombstones(links_.owner());
    const auto sweep = co_await registry_.last_sweep(links_.owner());
    if (!removed || !sweep) continue;
    const bool is_swept_since = sweep->has_last_admission() && decode(manifest_.last_admission()) <=
                                                                   decode(sweep->last_admission());
    for (pb::VmSpec& vm : std::span(vms).subspan(listed)) {
      const bool was_gone = is_swept_since && std::ranges::count(sweep->vms(), vm.id()) == 0;
      if (was_gone || removed->contains(VmId{vm.id()})) vm.set_is_removed(true);
    }
    co_return;
  }
}

void Recovery::note_manifest(const pb::SealedManifest& sealed) {
  if (decode(sealed.number()) <= manifest_number_) return;
  std::optional<pb::Manifest> manifest = open_manifest(host_.secret, links_.owner(), sealed);
  if (!manifest) return;
  manifest_number_ = decode(sealed.number());
  manifest_ = std::move(*manifest);
}

void Recovery::note_floor(const pb::CatalogFloor& floor) {
  if (decode(floor.number()) > floor_ && is_signed(links_.signer(), links_.owner(), floor))
    floor_ = decode(floor.number());
}

Task<pb::Catalog> Recovery::find_catalog(bool has_vms) {
  const bool is_mixed = index_.start_state().is_mixed();
  for (Retry retry(loop_, tuning::kRecoveryRetry);; co_await retry.wait()) {
    const auto nodes = co_await poll_nodes();
    if (!nodes) continue;
    // Only a member can say who the others are, since the registry may have forgotten them.
    const auto has_answered = [](const NodeEvidence& it) {
      return it.reply && !it.reply->catching_up();
    };
    if ((host_.has_pool || !members_.empty()) && std::ranges::none_of(*nodes, has_answered)) {
      wait_.set("the pool to answer and catch up, " + purpose());
      continue;
    }
    if (const auto silent = silent_nodes(*nodes); !silent.empty() && !has_index_ && is_restored_) {
      wait_.set(node_names(silent) + " to answer and catch up, since etcd was restored");
      continue;
    }
    CatalogProof proof = prove_catalog(*nodes, floor_);
    if (proof.verdict == CatalogProof::Verdict::needs_more_answers) {
      wait_.set(node_names(proof.obstacles) + " to answer and catch up, " + purpose());
      continue;
    }
    if (!co_await read_other_parts(*nodes, proof.highest)) continue;
    const auto refusals = co_await registry_.refusals(links_.owner());
    if (!refusals) continue;

    const bool has_segments = std::ranges::any_of(
        *nodes, [](const NodeEvidence& it) { return it.reply && it.reply->has_segments(); });
    const bool is_proved = proof.verdict == CatalogProof::Verdict::newest && !is_mixed;
    // A restored etcd may have had the only record of a later catalog, a removal or a refusal.
    const bool is_in_doubt = is_restored_ && (has_vms || has_segments || !manifest_.vms().empty());
    if ((is_proved && !is_in_doubt) || wait_.take(pb::TRUST_CATALOG)) {
      for (const auto& [name, record] : *refusals) {
        for (const RefusalEntry& entry : omitted_slots(record, proof.highest))
          restored_[entry.name] = entry.version;
        apply_refusals(record, proof.highest);
      }
      co_return std::move(proof.highest);
    }
    if (has_index_) {
      is_catalog_proved_ = false;  // The index says which versions are current.
      co_return std::move(proof.highest);
    }
    rare_path<"recovery: the newest catalog may be gone">();
    if (take_order_to_discard() || (!has_segments && !is_in_doubt)) co_return pb::Catalog();
    wait_for_order(proof, is_proved);
  }
}

// The status names first the order that is more likely to be right.
void Recovery::wait_for_order(const CatalogProof& proof, bool is_proved) {
  const std::string size = size_of_pages(proof.highest.segments());
  const char* forgotten = is_restored_
                              ? " A page whose overwrite was refused may be lost. VMs that were "
                                "removed may come back, and new ones may be missing."
                              : "";
  const std::string cost_of_trust = fmt::format(
      "The {} of pool pages in the newest list that survives come back, and any others are "
      "deleted. If a newer list was lost, guests will read stale pages without any error.{}",
      size, forgotten);
  const std::string cost_of_discarding = fmt::format(
      "All of its pages in the pool are deleted ({} by the newest list that survives), and read as "
      "errors until they are written again.{}",
      size, forgotten);
  if (is_proved) {
    wait_.set(
        "an operator: it has lost its disk, and since etcd was restored, nothing shows that the "
        "pool still has its newest lists of pages and VMs",
        pb::TRUST_CATALOG, cost_of_trust, pb::DISCARD_PAGES, cost_of_discarding);
    return;
  }
  wait_.set(index_.start_state().is_mixed()
                ? "an operator: it has served from an old copy of its disk, so its newest list of "
                  "pool pages may name stale ones"
                : "an operator: it has lost its disk, and its newest list of pool pages may have "
                  "been lost with the disks of " +
                      (proof.obstacles.empty() ? "two pool nodes" : node_names(proof.obstacles)),
            pb::DISCARD_PAGES, cost_of_discarding, pb::TRUST_CATALOG, cost_of_trust);
}

// The same question fences the nodes, which leaves an earlier epoch no two nodes to write to.
Task<std::optional<std::vector<NodeEvidence>>> Recovery::poll_nodes() {
  if (!co_await links_.refresh()) co_return std::nullopt;
  const auto before = co_await registry_.pool_disks();
  const auto own_record = co_await registry_.disk(host_name(links_.owner()));
  if (!before || !own_record || !verified(links_.signer(), links_.owner(), *own_record))
    co_return std::nullopt;
  const std::vector<Link> asked = links_.all();
  pb::Request request;
  request.mutable_fence();
  const std::vector<pb::Reply> replies = co_await ask_all(request);
  for (const pb::Reply& reply : replies) {
    note_manifest(reply.fence().manifest());
    note_floor(reply.fence().floor());
  }
  note_floor(own_record->catalog_floor());
  // A node that joined meanwhile may have been handed a catalog by one that was leaving.
  const auto after = co_await registry_.pool_disks();
  if (!after || !std::ranges::equal(*before, *after, is_same_run) || !co_await links_.refresh() ||
      links_.all() != asked) {
    co_return std::nullopt;
  }
  const auto era = co_await registry_.era();
  if (!era) co_return std::nullopt;

  // A registry that has gone back in time may lack members that this host or other members
  // remember.
  std::map<uint32_t, NodeEvidence> by_id;
  is_restored_ = is_restored_since(own_record->roll_call(), *era);
  for (const uint32_t known : own_record->pool_members()) by_id.try_emplace(known);
  for (size_t i = 0; i < asked.size(); ++i) {
    NodeEvidence& node = by_id[asked[i]->member.id()];
    if (!is_credible(asked[i]->id(), replies[i])) continue;
    node.reply = replies[i].fence();
    for (const uint32_t peer : replies[i].fence().peers()) by_id.try_emplace(peer);
  }
  for (const pb::PoolMember& member : index_.members().members()) {
    if (member.state() == pb::PoolMember::LEFT) by_id.erase(member.id());
    if (member.retired()) by_id[member.id()].is_retired = true;
  }
  std::vector<NodeEvidence> nodes;
  members_.clear();
  for (auto& [id, node] : by_id) {
    node.id = PoolNodeId{id};
    if (!node.is_retired) members_.insert(node.id);
    if (before->contains(node.id)) node.record = before->at(node.id);
    nodes.push_back(std::move(node));
  }
  co_return nodes;
}

// A node that shows anything which this host has not signed counts as silent.
bool Recovery::is_credible(PoolNodeId node, const pb::Reply& reply) const {
  return reply.has_fence() && !forgers_.contains(node) &&
         is_signed_answer(links_.signer(), links_.owner(), node, reply.fence());
}

// A fence's answer has only the first part. A number stands for one catalog, so the parts that are
// read under it belong together.
Task<bool> Recovery::read_other_parts(const std::vector<NodeEvidence>& nodes,
                                      pb::Catalog& catalog) {
  const Serial number = decode(catalog.number());
  const auto source = std::ranges::find_if(nodes, [&](const NodeEvidence& it) {
    return it.reply && decode(it.reply->catalog().number()) == number;
  });
  if (number == Serial{}) co_return true;  // No node has a catalog.
  for (Serial after = decode(source->reply->up_to()); after != Serial{};) {
    rare_path<"recovery: a catalog comes in parts">();
    const Link link = links_.find(source->id);
    if (!link) co_return false;
    pb::Request request;
    *request.mutable_fence() = encode(CatalogCursor{number, after});
    const pb::Reply reply = co_await ask(link, std::move(request));
    if (decode(reply.fence().catalog().number()) != number) co_return false;
    catalog.mutable_segments()->MergeFrom(reply.fence().catalog().segments());
    after = decode(reply.fence().up_to());
  }
  if (matches_digest(catalog)) co_return true;
  spdlog::warn("{} shows a catalog that this host did not write", node_name(source->id));
  forgers_.insert(source->id);
  co_return false;
}

Task<pb::Reply> Recovery::ask(Link link, pb::Request request) {
  const Duration timeout = call_timeout_;
  const Time began = loop_.now();
  pb::Reply reply = co_await links_.call(link, &PoolLink::writes, std::move(request), timeout);
  if (loop_.now() >= began + timeout && link->writes.responsive())
    call_timeout_ = std::min(2 * timeout, tuning::kMaxRecoveryCallTimeout);
  co_return reply;
}

Task<std::vector<pb::Reply>> Recovery::ask_all(pb::Request request) {
  std::vector<Task<pb::Reply>> calls;
  for (const Link& link : links_.all()) calls.push_back(ask(link, request));
  return gather(std::move(calls));
}

Task<> Recovery::adopt_all(Listed segments) {
  std::erase_if(segments, [](const auto& listed) { return current_pages(listed) == 0; });
  for (Retry retry(loop_, tuning::kRecoveryRetry);; co_await retry.wait()) {
    Listed unread;
    for (size_t first = 0; first < segments.size(); first += tuning::kSummariesPerBatch) {
      std::vector<Task<bool>> batch;
      for (size_t i = first; i < std::min(first + tuning::kSummariesPerBatch, segments.size());
           ++i) {
        batch.push_back(adopt(segments[i]));
      }
      const std::vector<bool> adopted = co_await gather(std::move(batch));
      for (size_t i = 0; i < adopted.size(); ++i) {
        if (!adopted[i]) unread.push_back(segments[first + i]);
      }
      co_await index_writer_.durable();
    }
    segments = std::move(unread);
    if (!segments.empty()) co_await forget_absent(segments);
    if (segments.empty() || take_order_to_discard()) co_return;

    wait_.set(
        fmt::format("the pool to read {} damaged segments, after losing its disk", segments.size()),
        pb::DISCARD_PAGES,
        fmt::format("The {} of pages in those segments are deleted, and read as errors until "
                    "they are written again. All other pool pages come back.",
                    size_of_pages(segments)));
  }
}

Task<bool> Recovery::adopt(const pb::Catalog::Segment& listed) {
  const SegmentHandle handle = index_.segments().by_name().at(decode(listed.name()));
  const auto may_exist = [this](PageRef ref) {
    const VmState* vm = index_.find(ref.vm);
    return !vm || ref.page < vm->table.pages();
  };
  const auto read = [&](SummaryProof proof, std::function<bool(const Summary&)> is_wanted = {}) {
    return read_summary(reader_, handle, index_.segments().at(handle), listed.current(), kNever,
                        std::move(is_wanted), may_exist, proof);
  };
  // The listed slots of a segment that was never refilled have had no other pages. Otherwise, if no
  // node has the signed summary, a damaged one will do whose current slots are the listed ones.
  const bool was_refilled = decode(listed.generation()) != Serial{};
  Result<Summary> summary =
      co_await read(was_refilled ? SummaryProof::signature : SummaryProof::each_slot);
  if (was_refilled && failed_with(summary, Code::lost)) {
    const Serial earliest = index_.segments().at(handle).generation;
    const auto is_wanted = [&](const Summary& it) {
      return it.generation >= earliest && has_listed_slots(it, listed);
    };
    summary = co_await read(SummaryProof::each_slot, is_wanted);
  }
  if (!summary) co_return false;
  for (const auto& [ref, entry] : summary->owners) {
    VmState* vm = index_.find(ref.vm);
    if (!test_bit(listed.current(), entry.location.slot())) continue;
    if (!vm) {
      if (!removed_vms_.contains(ref.vm)) ++unknown_pages_[ref.vm];
      continue;
    }
    if ((std::to_underlying(entry.version) & kHeldVersionBit) != 0) reserve_for_root(ref.vm);
    // The refusal log may have added a second slot with the same contents.
    if (vm->table.is_busy(ref.page)) continue;
    const PageEntry own = vm->table.get(ref.page);
    const bool has_moved = has_index_ && own.location.is_stored() && own.version == entry.version;
    if (has_moved ? own != entry : own.location.is_lost() && is_catalog_proved_)
      index_writer_.set_entry(*vm, ref.page, entry);
  }
  co_return true;
}

// A catalog from before the segment's first refill has no tag, and its own slots need none.
bool Recovery::has_listed_slots(const Summary& summary, const pb::Catalog::Segment& listed) const {
  const SlotSummer& summer = index_.segments().summer();
  const Serial name = decode(listed.name());
  uint64_t sum = 0;
  for (const auto& [ref, entry] : summary.owners) {
    const uint32_t slot = entry.location.slot();
    if (const auto restored = restored_.find({name, slot}); restored != restored_.end()) {
      if (restored->second != entry.version) return false;
    } else if (test_bit(listed.current(), slot)) {
      sum += summer.term(entry);
    }
  }
  return !listed.has_current_tag() || listed.current_tag() == summer.tag(name, sum);
}

// The disk has a hypervisor's pages, but only the lost journal knew that hypervisor's user.
void Recovery::reserve_for_root(VmId vm) {
  if (has_index_ || !reserved_vms_.insert(vm).second) return;
  pb::HostChange change;
  add_holder(change, vm, kUnknownUser);
  index_writer_.append(change);
}

bool Recovery::has_links_to_all() const {
  const auto& listed = index_.members().members();
  return std::ranges::all_of(members_, [&](PoolNodeId node) {
    return links_.find(node) || std::ranges::any_of(listed, [&](const pb::PoolMember& member) {
             return PoolNodeId{member.id()} == node && member.state() == pb::PoolMember::LEFT;
           });
  });
}

// Removes the segments of which no node has any copy, so that there is nothing to wait for.
Task<> Recovery::forget_absent(Listed& segments) {
  if (!has_links_to_all()) co_return;
  std::set<Serial> held;
  for (const Link& link : std::vector(links_.all())) {
    pb::Request request;
    for (pb::ListSegments& list = *request.mutable_list_segments();;) {
      const pb::Reply reply = co_await ask(link, request);
      if (!outcome(reply)) co_return;
      for (const auto& name : reply.segments().names()) {
        held.insert(decode(name));
        *list.mutable_after() = name;
      }
      if (!reply.segments().has_more()) break;
    }
  }
  if (std::erase_if(segments, [&](const auto& listed) {
        return !held.contains(decode(listed.name()));
      }) > 0) {
    rare_path<"recovery: a listed segment is gone">();
  }
}

}  // namespace tierswap
