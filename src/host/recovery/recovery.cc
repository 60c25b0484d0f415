#include "host/recovery/recovery.h"

#include <fmt/format.h>
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "base/size.h"
#include "format/bitmap.h"
#include "format/manifest.h"
#include "host/index/changes.h"
#include "host/index/tuning.h"
#include "host/ledger/tuning.h"
#include "host/recovery/tuning.h"
#include "host/store/capacity.h"
#include "host/store/last_commit.h"
#include "host/swap/swap_space.h"
#include "io/gather.h"

namespace tierswap {
namespace {

uint64_t current_pages(const pb::Catalog::Segment& segment) {
  uint64_t pages = 0;
  for (const char byte : segment.current()) pages += std::popcount(static_cast<uint8_t>(byte));
  return pages;
}

uint64_t count_current(const auto& segments) {
  uint64_t pages = 0;
  for (const pb::Catalog::Segment& segment : segments) pages += current_pages(segment);
  return pages;
}

std::span<const pb::Catalog::Segment> batch_at(std::span<const pb::Catalog::Segment> segments,
                                               size_t first) {
  return segments | std::views::drop(first) | std::views::take(tuning::kSummariesPerBatch);
}

std::string size_of_current(const auto& segments) {
  return format_size(count_current(segments) * kPageSize);
}

bool is_removed(const pb::Manifest& manifest, const pb::VmSpec& vm) {
  return vm.is_removed() || shows_removed(manifest, vm);
}

// A manifest that was made after the catalog lists each of its VMs that has not been removed since.
// It names only the last of those that have.
bool has_forgotten_removals(const Inheritance& heir) {
  const auto [epoch, count] = heir.manifest_number;
  return Serial{epoch, count >> tuning::kManifestBitsPerCatalog} >= decode(heir.catalog.number()) &&
         std::cmp_greater_equal(std::ranges::count_if(heir.manifest.vms(), &pb::VmSpec::is_removed),
                                tuning::kRememberedRemovals);
}

// Releases before 0.5.0 wrote no checksum.
std::set<uint64_t> take_checksums(std::vector<pb::VmSpec>& records) {
  std::set<uint64_t> damaged;
  for (pb::VmSpec& vm : records) {
    if (vm.checksum() != 0 && vm.checksum() != with_checksum(vm).checksum())
      damaged.insert(vm.id());
    vm.clear_checksum();
  }
  return damaged;
}

// What only etcd says of a VM must be intact, and what an admission could have written, under that
// name.
Task<Result<>> check_record(Registry registry, const pb::Manifest& manifest, const pb::VmSpec& vm,
                            bool is_damaged) {
  const bool has_manifests_quota = std::ranges::any_of(manifest.vms(), [&](const pb::VmSpec& it) {
    return it.id() == vm.id() && decode(it.quota_change()) == decode(vm.quota_change());
  });
  Result<> valid = check_size(vm);
  if (is_damaged && !has_manifests_quota) valid = fail(Code::corrupt, "its checksum is wrong");
  if (valid) valid = check_quota(vm);
  if (valid && !lists(manifest, vm)) {
    const Result<pb::VmSpec> named = co_await registry.find_vm(vm.name());
    if (!named && !failed_with(named, Code::not_found)) co_return fail(named);
    if (!named || named->id() != vm.id()) valid = fail(Code::corrupt, "its key has another name");
  }
  if (valid) co_return {};
  co_return fail(Code::corrupt, fmt::format("its record of VM {} is damaged ({})", vm.name(),
                                            valid.error().message));
}

}  // namespace

std::vector<pb::VmSpec> Inheritance::living_vms() const {
  std::vector<pb::VmSpec> living = vms;
  std::erase_if(living, [this](const pb::VmSpec& vm) { return is_removed(manifest, vm); });
  return living;
}

std::string size_of_pages(const pb::Catalog& catalog) {
  return size_of_current(catalog.segments());
}

// A VM that only the manifest lists has been removed if it has a tombstone, or was gone at a later
// sweep of those. Otherwise etcd has been emptied, or restored from before the VM was added.
Task<Result<std::vector<pb::VmSpec>>> find_vms(Registry registry, OwnerId owner,
                                               const pb::Manifest& manifest) {
  auto vms = co_await registry.vms_of(owner);
  if (!vms) co_return vms;
  const size_t listed = vms->size();
  const std::set<uint64_t> damaged = take_checksums(*vms);
  merge_vms(manifest, *vms);
  for (const pb::VmSpec& vm : std::span(*vms).first(listed)) {
    if (is_removed(manifest, vm)) continue;
    const Result<> valid = co_await check_record(registry, manifest, vm, damaged.contains(vm.id()));
    if (!valid) co_return fail(valid);
  }
  if (vms->size() == listed) co_return vms;
  const auto removed = co_await registry.tombstones(owner);
  if (!removed) co_return fail(removed);
  const auto sweep = co_await registry.last_sweep(owner);
  if (!sweep) co_return fail(sweep);
  const bool is_swept_since = sweep->has_last_admission() &&
                              decode(manifest.last_admission()) <= decode(sweep->last_admission());
  for (pb::VmSpec& vm : std::span(*vms).subspan(listed)) {
    const bool was_gone = is_swept_since && std::ranges::count(sweep->vms(), vm.id()) == 0;
    if (was_gone || removed->contains(VmId{vm.id()})) vm.set_is_removed(true);
  }
  co_return vms;
}

Recovery::Recovery(Machine machine, Inheritance inheritance, PoolLinks& links,
                   const Journal& journal, Index& index, IndexWriter& index_writer, LocalLog& local,
                   uint64_t& corrupt_reads, StartWait& wait)
    : loop_(machine.loop),
      heir_(std::move(inheritance)),
      nvm_bytes_(machine.nvm.size()),
      registry_(machine.etcd),
      links_(links),
      journal_(journal),
      index_(index),
      index_writer_(index_writer),
      local_(local),
      reader_(machine.loop, links, index.segments(), corrupt_reads),
      wait_(wait),
      call_timeout_(tuning::kRecoveryCallTimeout) {}

Task<> Recovery::run() {
  const pb::Catalog& catalog = heir_.catalog;
  pb::HostChange change;
  Footprint vms;
  // The index keeps only the last removals, so the manifest's go first, and in their order.
  for (const pb::VmSpec& spec : heir_.manifest.vms()) {
    if (spec.is_removed()) change.add_vms_being_removed(spec.id());
  }
  for (const pb::VmSpec& spec : heir_.vms) {
    if (is_removed(heir_.manifest, spec)) {
      removed_vms_.insert(VmId{spec.id()});
      if (std::ranges::count(change.vms_being_removed(), spec.id()) == 0)
        change.add_vms_being_removed(spec.id());  // So that the host goes on telling others of it.
      continue;
    }
    add_vm(change, spec, PageLocation::lost());
    if (index_.find(VmId{spec.id()})) *change.add_quotas_changed() = spec;  // It was kept.
    vms += Footprint::of_vm(spec.size_bytes(), spec.quota_bytes());
  }
  if (const auto fits = check_recovery_fits(vms, nvm_bytes_); !fits) {
    co_await loop_.halt(fits.error().message);
  }
  co_await add_segments(catalog, std::move(change));
  // This comes first, since a contender cannot move.
  if (heir_.has_living_guests) co_await kept_.compact(count_current(catalog.segments()));

  wait_.set("the pool, to list its pages after losing its disk");
  co_await adopt_all({catalog.segments().begin(), catalog.segments().end()});
  wait_.set("etcd, to list the VMs that it has removed");
  co_await account_for_unknown_vms();
  co_await fit_quotas();
  co_await open_claims();
}

// Whose the pages are is left open; see GuestClaims::accept().
Task<> Recovery::open_claims() {
  pb::HostChange change;
  for (auto& [id, vm] : index_.vms()) {
    VmState::Guest guest =
        vm.local_pages > 0 || !vm.contenders.empty() ? vm.guest : VmState::Guest{};
    guest.id = vm.spec.is_memory() && vm.has_pages() ? VmState::Guest::kUnclaimed : 0;
    guest.swap_outs = index_writer_.swap_out_base();
    for (const auto& missed : heir_.manifest.missed()) {
      if (VmId{missed.vm()} != id) continue;
      guest.missed_after = missed.after();
      guest.missed_up_to = missed.up_to();
    }
    add_guest(change, id, guest);
  }
  index_writer_.append(change);
  co_await index_writer_.durable();
}

Task<> Recovery::find_moved_pages(std::function<void()> on_undone_write) {
  on_undone_write_ = std::move(on_undone_write);
  has_index_ = true;
  wait_.set("the pool, to find the pages that it moved while it ran on another disk");
  pb::Catalog catalog = heir_.catalog;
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

// The first commit also has `change`.
Task<> Recovery::add_segments(const pb::Catalog& catalog, pb::HostChange change) {
  SegmentTable& segments = index_.segments();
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
  if (has_forgotten_removals(heir_)) co_return;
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

// Kept pages do not count yet, since only their guest knows which are dead; see GuestClaims.
Task<> Recovery::fit_quotas() {
  pb::HostChange change;
  for (auto& [id, vm] : index_.vms()) {
    if (vm.pool_pages * kPageSize > vm.spec.quota_bytes())
      raise_quota(change, vm.spec, vm.pool_pages);
  }
  index_writer_.append(change);
  co_await index_writer_.durable();
}

Task<pb::Reply> Recovery::ask(Link link, pb::Request request) {
  const Duration timeout = call_timeout_;
  const Time began = loop_.now();
  pb::Reply reply = co_await links_.call(link, &PoolLink::writes, std::move(request), timeout);
  if (loop_.now() >= began + timeout && link->writes.responsive())
    call_timeout_ = std::min(2 * timeout, tuning::kMaxRecoveryCallTimeout);
  co_return reply;
}

Task<> Recovery::adopt_all(Listed segments) {
  std::erase_if(segments, [](const auto& listed) { return current_pages(listed) == 0; });
  for (Retry retry(loop_, tuning::kRecoveryRetry);; co_await retry.wait()) {
    Listed unread;
    for (size_t first = 0; first < segments.size(); first += tuning::kSummariesPerBatch) {
      const std::span some = batch_at(segments, first);
      if (!has_index_)
        co_await make_journal_room(count_current(some), std::span(segments).subspan(first));
      const std::vector<bool> adopted = co_await adopt_batch(some, Pass::all);
      for (size_t i = 0; i < adopted.size(); ++i) {
        if (!adopted[i]) unread.push_back(segments[first + i]);
      }
    }
    segments = std::move(unread);
    if (!segments.empty()) co_await forget_absent(segments);
    if (segments.empty() || take_order_to_discard()) co_return;

    if (!std::ranges::all_of(links_.all(), [](const Link& it) { return it->reads.responsive(); })) {
      wait_.set("the pool, to list its pages after losing its disk");
      continue;
    }
    wait_.set(
        fmt::format("the pool to read {} damaged segments, after losing its disk", segments.size()),
        pb::DISCARD_PAGES,
        fmt::format("The {} of pages in those segments are deleted, and read as errors until "
                    "they are written again. All other pool pages come back.",
                    size_of_current(segments)));
  }
}

// Only a guest knows which kept pages are current, and it cannot be asked before the host serves.
// This order is about no pool page, so the segments are still spared.
Task<> Recovery::make_journal_room(uint64_t pool_pages,
                                   std::span<const pb::Catalog::Segment> unadopted) {
  std::set<ExtentId> surplus = kept_.surplus_extents(pool_pages);
  if (!surplus.empty() && !std::exchange(has_displaced_, true)) {
    for (size_t first = 0; first < unadopted.size(); first += tuning::kSummariesPerBatch)
      co_await adopt_batch(batch_at(unadopted, first), Pass::displacing);
    surplus = kept_.surplus_extents(pool_pages);
  }
  if (surplus.empty()) co_return;
  if (!std::exchange(may_give_up_kept_pages_, true)) {
    wait_.set(
        "an operator: its old disk cannot index the pool's pages beside its paged guests' local "
        "ones. To keep both, start it on the right disk or with a larger `nvm`",
        pb::DISCARD_PAGES,
        "Paged guests lose as many local pages as the index needs room for, and one that needs "
        "such a page is stopped. All pool pages come back.");
    while (!wait_.take(pb::DISCARD_PAGES)) co_await loop_.sleep(tuning::kStartPollInterval);
  }
  co_await kept_.give_up(surplus);
}

Task<std::vector<bool>> Recovery::adopt_batch(std::span<const pb::Catalog::Segment> segments,
                                              Pass pass) {
  std::vector<Task<bool>> batch;
  for (const pb::Catalog::Segment& listed : segments) batch.push_back(adopt(listed, pass));
  std::vector<bool> adopted = co_await gather(std::move(batch));
  co_await index_writer_.durable();
  co_return adopted;
}

Task<Result<Summary>> Recovery::read_listed(const pb::Catalog::Segment& listed) {
  const SegmentHandle handle = index_.segments().by_name().at(decode(listed.name()));
  const auto may_exist = [this](PageRef ref) {
    const VmState* vm = index_.find(ref.vm);
    return !vm || ref.page < vm->table.pages();
  };
  const auto read = [&](SummaryProof proof, std::function<bool(const Summary&)> is_wanted = {}) {
    return read_summary(reader_, handle, index_.segments().at(handle), listed.current(),
                        loop_.now() + tuning::kMaxRecoveryCallTimeout, std::move(is_wanted),
                        may_exist, proof);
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
  co_return summary;
}

Task<bool> Recovery::adopt(const pb::Catalog::Segment& listed, Pass pass) {
  const Result<Summary> summary = co_await read_listed(listed);
  if (!summary) co_return false;
  std::vector<Copy> copies;
  for (const auto& [ref, entry] : summary->owners) {
    if (!test_bit(listed.current(), entry.location.slot()) || heir_.dropped.contains(entry.version))
      continue;
    if (heir_.is_discarded && (std::to_underlying(entry.version) & kMemoryVersionBit) == 0)
      continue;
    if (!index_.find(ref.vm)) {
      if (pass == Pass::all && !removed_vms_.contains(ref.vm)) ++unknown_pages_[ref.vm];
      continue;
    }
    if ((std::to_underlying(entry.version) & kHeldVersionBit) != 0) reserve_for_root(ref.vm);
    copies.emplace_back(ref, entry);
  }
  if (!has_index_ && heir_.has_living_guests &&
      !co_await spare_intact_twins(decode(listed.name()), copies))
    co_return false;
  for (const auto& [ref, copy] : copies) {
    VmState& vm = *index_.find(ref.vm);
    if (vm.table.is_busy(ref.page)) continue;
    has_index_ ? take_moved_page(vm, ref.page, copy) : take_pool_page(vm, ref.page, copy, pass);
  }
  co_return true;
}

// A kept page's *twin* is a pool copy of the same version. This removes from `copies` each damaged
// twin of an intact page. It returns false if the pool has not answered. One holder's answer is
// enough, since the other may be dead, and the intact page can move to the pool again.
Task<bool> Recovery::spare_intact_twins(Serial segment, std::vector<Copy>& copies) {
  const auto kept_of = [this](PageRef ref) { return index_.find(ref.vm)->table.get(ref.page); };
  std::map<PageRef, PageEntry> unread;
  uint32_t begin = UINT32_MAX;
  uint32_t end = 0;
  for (const auto& [ref, copy] : copies) {
    if (const PageEntry kept = kept_of(ref);
        !kept.location.is_local() || kept.version != copy.version)
      continue;
    unread[ref] = copy;
    begin = std::min(begin, copy.location.offset());
    end = std::max(end, copy.location.offset() + copy.location.length());
  }
  if (unread.empty()) co_return true;
  const auto accept = [&](ByteView records, Serial) {
    std::erase_if(unread, [&](const auto& twin) {
      const auto& [ref, copy] = twin;
      const ByteView record =
          records.substr(copy.location.offset() - begin, copy.location.length());
      return index_.find(ref.vm)->cipher.open(ref.page, copy.version, record).has_value();
    });
    return true;
  };
  const Result<> read = co_await reader_.read({segment, begin, end - begin, accept},
                                              loop_.now() + tuning::kMaxRecoveryCallTimeout);
  if (failed_with(read, Code::unreachable)) co_return false;
  std::set<PageRef> intact;
  for (const auto& [ref, copy] : unread) {
    if (co_await reads_right(index_, local_, ref, kept_of(ref))) intact.insert(ref);
  }
  std::erase_if(copies, [&](const Copy& copy) { return intact.contains(copy.first); });
  co_return true;
}

void Recovery::take_moved_page(VmState& vm, PageNo page, PageEntry copy) {
  const PageEntry own = vm.table.get(page);
  if (own.location.is_lost()) return take_pool_page(vm, page, copy, Pass::all);
  if (own.version != copy.version) {
    if (!vm.is_swap_disk() || vm.is_being_removed || !heir_.is_newest) return;
    on_undone_write_();
  }
  if (own != copy) index_writer_.set_entry(vm, page, copy);
}

// OLD_DISK_KEEPS_A_GUESTS_PAGES. A guest has given up a version by the time that it saves the next.
void Recovery::take_pool_page(VmState& vm, PageNo page, PageEntry copy, Pass pass) {
  if (!heir_.is_newest && !heir_.is_discarded) return;
  const PageEntry own = vm.table.get(page);
  if (own.location.is_local()) {
    const std::partial_ordering order = order_of(own.version, copy.version);
    if (std::is_lteq(order)) index_writer_.set_entry(vm, page, copy);
    if (order == std::partial_ordering::unordered && pass == Pass::all)
      index_writer_.contest(vm, page, copy);
  } else if (own.location.is_lost() && pass == Pass::all) {
    index_writer_.set_entry(vm, page, copy);
  }
}

// A catalog from before the segment's first refill has no tag, and its own slots need none.
bool Recovery::has_listed_slots(const Summary& summary, const pb::Catalog::Segment& listed) const {
  const SlotSummer& summer = index_.segments().summer();
  const Serial name = decode(listed.name());
  uint64_t sum = 0;
  for (const auto& [ref, entry] : summary.owners) {
    if (test_bit(listed.current(), entry.location.slot())) sum += summer.term(entry);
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

// Removes the segments of which no node has any copy, so that there is nothing to wait for.
Task<> Recovery::forget_absent(Listed& segments) {
  if (!co_await links_.refresh()) co_return;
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
