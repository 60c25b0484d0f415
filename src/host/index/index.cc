#include "host/index/index.h"

#include <google/protobuf/io/coded_stream.h>

#include <ranges>

#include "base/rare_path.h"
#include "format/serial.h"
#include "host/index/changes.h"
#include "host/index/tuning.h"

namespace tierswap {
namespace {

// Upper bounds on the encoded sizes in a checkpoint, without pages and segments.
constexpr uint64_t kBytesPerIndex = 1 * kKiB;
constexpr uint64_t kBytesPerVm = 224;
constexpr uint64_t kBytesPerPiece = 32;
constexpr uint64_t kBytesPerFallback = 40;
constexpr uint64_t kBytesPerDeparture = 5;

}  // namespace

VmState* Index::find(VmId id) {
  const auto found = vms_by_id_.find(id);
  return found == vms_by_id_.end() ? nullptr : found->second;
}

Index::ExtentUse Index::use_of(ExtentId extent) const {
  const uint32_t number = std::to_underlying(extent);
  return number < extents_.size() ? extents_[number] : ExtentUse{};
}

void Index::cancel(Departure& departure) {
  departure.is_cancelled = true;
  if (const auto copy = std::exchange(departure.listed, std::nullopt)) {
    rare_path<"host: a departure is cancelled">();
    segments_.mark_dead(*copy);
  }
}

void Index::set_in_guest(VmState& vm, PageNo page, bool in_guest) {
  if (vm.table.is_in_guest(page) == in_guest) return;
  vm.table.set_in_guest(page, in_guest);
  count_as_cached(vm, vm.table.get(page).location, in_guest ? 1 : -1);
}

void Index::count_as_cached(VmState& vm, PageLocation location, int sign) {
  if (!location.is_stored()) return;
  const int bytes = sign * static_cast<int>(location.length());
  vm.cached_pages += sign;
  if (location.in_pool()) return segments_.add_cached_bytes(location.segment(), bytes);
  extents_[std::to_underlying(location.extent())].cached_bytes += bytes;
  local_cached_bytes_ += bytes;
}

std::vector<PageEntry> Index::fallbacks_of(PageRef page) const {
  std::vector<PageEntry> found;
  for (auto [at, end] = fallbacks_.equal_range(page); at != end; ++at) found.push_back(at->second);
  return found;
}

std::vector<PageLocation> Index::unplaced_in(ExtentId extent) const {
  std::vector<PageLocation> found;
  for (const auto& [page, former] : fallbacks_) {
    const PageLocation location = former.location;
    if (location.is_local() && location.extent() == extent) found.push_back(location);
  }
  for (const auto& [id, vm] : vms_) {
    const auto end = vm.contenders.upper_bound(contender_key(extent, UINT32_MAX));
    for (auto at = vm.contenders.lower_bound(contender_key(extent, 0)); at != end; ++at)
      found.push_back(at->second.entry.location);
  }
  return found;
}

bool Index::has_fallback_in(SegmentHandle segment) const {
  return std::ranges::any_of(fallbacks_, [segment](const auto& fallback) {
    const PageLocation location = fallback.second.location;
    return location.in_pool() && location.segment() == segment;
  });
}

std::vector<Index::LocalWrite> Index::end_replay() {
  return std::exchange(replayed_writes_, std::nullopt).value_or(std::vector<LocalWrite>{});
}

Task<> Index::await_loading(uint64_t max_bytes) {
  if (loader_) co_await loader_->await_backlog(max_bytes);
  checkpoint_bytes_.reset();
}

Task<> Index::end_loading() {
  if (!loader_) co_return;
  auto loaded_vms = co_await loader_->finish(segments_);
  loader_.reset();
  checkpoint_bytes_.reset();
  for (auto& [id, loaded] : loaded_vms) adopt(vms_.at(id), std::move(loaded));
}

void Index::adopt(VmState& vm, LoadedVm loaded) {
  vm.table = std::move(loaded.table);
  vm.local_pages = loaded.local_pages;
  vm.pool_pages = loaded.pool_pages;
  if (loaded.is_memory) vm.spec.set_is_memory(true);
  extents_.resize(std::max(extents_.size(), loaded.bytes_by_extent.size()));
  for (size_t extent = 0; const uint32_t bytes : loaded.bytes_by_extent) {
    extents_[extent++].live_bytes += bytes;
    local_live_bytes_ += bytes;
  }
  for (const auto& [page, former] : loaded.fallbacks) {
    fallbacks_.emplace(PageRef{vm.id(), page}, former);
    add_live_bytes(former.location);
  }
}

void Index::apply(ByteView encoded) {
  if (loader_ && loader_->try_queue(encoded)) return;
  pb::HostChange change;
  ensure(change.ParseFromArray(encoded.data(), static_cast<int>(encoded.size())),
         "a journal entry with a good checksum parses");
  ensure(pb::HostChange::GetReflection()->GetUnknownFields(change).empty(),
         "the journal holds only changes that this format knows");
  checkpoint_bytes_.reset();
  if (change.forget_pages()) forget_pages(change);
  if (change.has_start_state()) start_state_ = change.start_state();
  if (!change.secret_check().empty()) secret_check_ = change.secret_check();
  if (change.has_members()) members_ = change.members();
  if (change.has_witness_sets()) witness_sets_ = change.witness_sets();
  if (change.has_silence()) silence_ = change.silence();
  if (change.has_drops()) drops_.apply(change.drops());
  for (const auto& added : change.vms_added()) add_vm(added);
  for (const auto& added : change.segments_added()) {
    segments_.add(SegmentHandle{added.handle()},
                  {decode(added.name()), added.bytes(), added.slots(), decode(added.generation())});
  }
  if (change.has_contenders_added()) add_contenders(change.contenders_added());
  loader_ ? loader_->queue(change) : apply_pages(change);
  if (change.has_contenders_removed()) remove_contenders(change.contenders_removed());
  apply_departures(change);
  // A replay that starts at a checkpoint may never have known the segment.
  for (const uint32_t handle : change.segments_retired()) {
    if (segments_.contains(SegmentHandle{handle})) segments_.erase(SegmentHandle{handle});
  }
  for (const uint64_t id : change.vms_removed()) remove_vm(VmId{id});
  for (const pb::VmSpec& spec : change.quotas_changed()) {
    VmState* vm = find(VmId{spec.id()});
    if (!vm) continue;
    vm->spec.set_quota_bytes(spec.quota_bytes());
    vm->spec.set_swap_rate_bytes(spec.swap_rate_bytes());
    if (spec.has_quota_change()) *vm->spec.mutable_quota_change() = spec.quota_change();
  }
  for (const uint64_t id : change.vms_made_memory()) {
    if (VmState* vm = find(VmId{id})) vm->spec.set_is_memory(true);
  }
  for (const auto& guest : change.guests()) {
    if (VmState* vm = find(VmId{guest.vm()}))
      vm->guest = {guest.id(), guest.swap_outs(), guest.missed_after(), guest.missed_up_to()};
  }
  for (const auto& holder : change.holders()) {
    VmState* vm = find(VmId{holder.vm()});
    if (vm) vm->holder_user = holder.has_user() ? std::optional(holder.user()) : std::nullopt;
  }
  for (const uint64_t id : change.vms_being_removed()) {
    if (VmState* vm = find(VmId{id})) vm->is_being_removed = true;
    if (std::ranges::count(removed_vms_, VmId{id}) == 0) removed_vms_.push_back(VmId{id});
    if (removed_vms_.size() > tuning::kRememberedRemovals) removed_vms_.erase(removed_vms_.begin());
  }
}

void Index::add_vm(const pb::HostChange::VmAdded& added) {
  const PageLocation untouched =
      added.lost_by_default() ? PageLocation::lost() : PageLocation::zero();
  const VmId id{added.spec().id()};
  std::erase(removed_vms_, id);  // A recovery brings back a VM whose removal nobody has heard of.
  vms_by_id_[id] =
      &vms_.try_emplace(id, added.spec(), untouched, host_secret_, policy_).first->second;
  if (loader_) loader_->add_vm(vms_.at(id));
}

void Index::remove_vm(VmId id) {
  VmState* vm = find(id);
  if (!vm) return;
  vm->table.for_each([&](PageNo page, PageEntry) { set_page(*vm, page, {}); });
  for (const auto& [key, contender] : vm->contenders) remove_live_bytes(contender.entry.location);
  if (loader_) loader_->remove_vm(id);
  vms_by_id_.erase(id);
  vms_.erase(id);
}

void Index::forget_pages(const pb::HostChange& change) {
  for (auto next = vms_.begin(); next != vms_.end();) {
    VmState& vm = (next++)->second;
    const bool is_kept = std::ranges::count(change.vms_kept(), vm.spec.id()) > 0;
    is_kept ? keep_only_local_pages(vm) : remove_vm(vm.id());
  }
  segments_.clear();
}

void Index::keep_only_local_pages(VmState& vm) {
  vm.table.for_each([&](PageNo page, PageEntry entry) {
    entry.location.is_local() ? drop_fallbacks({vm.id(), page}) : set_page(vm, page, {});
  });
  vm.table.lose_the_rest();
  vm.departing.clear();
  if (loader_) loader_->keep_only_local_pages(vm.id());
}

void Index::apply_pages(const pb::HostChange& change) {
  if (change.has_placed()) apply_placed(change.placed());
  for (const auto& fallback : change.fallbacks()) keep_fallback(fallback);
  if (change.has_cleared()) apply_cleared(change.cleared());
  if (VmState* vm = change.has_freed() ? find(VmId{change.freed().vm()}) : nullptr) {
    vm->table.mark_freed(change.freed().first(), change.freed().mask());
  }
}

void Index::apply_departures(const pb::HostChange& change) {
  for (const auto& begun : change.departures_begun()) {
    VmState* vm = find(VmId{begun.vm()});
    for (int i = 0; vm && i < begun.pages_size(); ++i) vm->departing.try_emplace(begun.pages(i));
  }
  for (const auto& ended : change.departures_ended()) {
    VmState* vm = find(VmId{ended.vm()});
    for (int i = 0; vm && i < ended.pages_size(); ++i) vm->departing.erase(ended.pages(i));
  }
}

void Index::apply_placed(const pb::HostChange::Placed& placed) {
  VmState* vm = find(VmId{placed.vm()});
  for (int i = 0; vm && i < placed.pages_size(); ++i) {
    if ((placed.versions(i) & kMemoryVersionBit) != 0) vm->spec.set_is_memory(true);
    set_page(*vm, placed.pages(i),
             {Version{placed.versions(i)}, PageLocation::from_bits(placed.locations(i))});
  }
}

void Index::apply_cleared(const pb::HostChange::Cleared& cleared) {
  VmState* vm = find(VmId{cleared.vm()});
  if (!vm) return;
  const PageRange pages{cleared.first(), cleared.count()};
  vm->table.for_each(pages, [&](PageNo page, PageEntry) {
    if (vm->table.has_entry(page)) set_page(*vm, page, {});
  });
  vm->table.mark_freed(pages);
}

void Index::set_page(VmState& vm, PageNo page, PageEntry entry) {
  const PageEntry old = vm.table.has_entry(page) ? vm.table.get(page) : PageEntry{};
  if (vm.table.is_busy(page) && entry.location.is_stored() && !old.location.is_stored()) {
    --vm.incoming_pages;
  }
  if (replayed_writes_ && entry.location.is_local() && entry != old) {
    replayed_writes_->push_back(
        {{vm.id(), page}, vm.table.get(page), entry, fallbacks_of({vm.id(), page})});
  }
  // A return to a fallback undoes a write, and is no demotion.
  if (on_demoted && old.location.is_local() && entry.location.in_pool() &&
      !fallbacks_.contains({vm.id(), page})) {
    on_demoted(vm.id(), page, segments_.at(entry.location.segment()).name, entry.location.slot());
  }
  vm.table.set(page, entry);
  vm.table.set_busy(page, false);
  if (entry != old) {
    add_to_counts(vm, entry);
    if (vm.table.is_in_guest(page)) {
      count_as_cached(vm, entry.location, 1);
      count_as_cached(vm, old.location, -1);
    }
    remove_from_counts(vm, old);
  }
  // This comes last, or the extent of a page that returns to its fallback would be freed.
  drop_fallbacks({vm.id(), page});
  if (entry == old) return;
  if (old.location.is_stored() && old.version != entry.version) on_version_gone(vm, old.version);
  // A read may have warmed the page since its free was submitted, and heat takes memory.
  if (entry.location.is_zero() && !vm.table.is_in_guest(page)) vm.forget_heat(page, loop_.now());
}

void Index::keep_fallback(const pb::HostChange::Fallback& fallback) {
  const PageRef page{VmId{fallback.vm()}, fallback.page()};
  const PageEntry former{Version{fallback.version()}, PageLocation::from_bits(fallback.location())};
  const VmState* vm = find(page.vm);
  if (vm && vm->table.has_entry(page.page) && std::ranges::count(fallbacks_of(page), former) == 0) {
    fallbacks_.emplace(page, former);
    add_live_bytes(former.location);
  }
}

void Index::drop_fallbacks(PageRef page) {
  while (const auto dropped = fallbacks_.extract(page))
    remove_live_bytes(dropped.mapped().location);
}

void Index::add_contenders(const pb::HostChange::Placed& added) {
  VmState* vm = find(VmId{added.vm()});
  for (int i = 0; vm && i < added.pages_size(); ++i) {
    const PageLocation location = PageLocation::from_bits(added.locations(i));
    const Contender contender{added.pages(i), {Version{added.versions(i)}, location}};
    if (vm->contenders.emplace(contender_key(location), contender).second) add_live_bytes(location);
  }
}

void Index::remove_contenders(const pb::HostChange::Placed& removed) {
  VmState* vm = find(VmId{removed.vm()});
  for (int i = 0; vm && i < removed.pages_size(); ++i) {
    const PageLocation location = PageLocation::from_bits(removed.locations(i));
    if (vm->contenders.erase(contender_key(location)) > 0) remove_live_bytes(location);
  }
}

void Index::add_live_bytes(PageLocation location) {
  if (location.is_local()) {
    const uint32_t extent = std::to_underlying(location.extent());
    if (extent >= extents_.size()) extents_.resize(extent + 1);
    extents_[extent].live_bytes += location.length();
    local_live_bytes_ += location.length();
  } else if (location.in_pool()) {
    segments_.add_live_bytes(location);
  }
}

void Index::remove_live_bytes(PageLocation location) {
  if (location.is_local()) {
    extents_[std::to_underlying(location.extent())].live_bytes -= location.length();
    local_live_bytes_ -= location.length();
    if (live_bytes(location.extent()) == 0) on_extent_emptied(location.extent());
  } else if (location.in_pool()) {
    segments_.remove_live_bytes(location);
  }
}

void Index::add_to_counts(VmState& vm, PageEntry entry) {
  const PageLocation location = entry.location;
  if (location.is_local()) {
    ++vm.local_pages;
  } else if (location.in_pool()) {
    ++vm.pool_pages;
    segments_.mark_current(entry);
  }
  add_live_bytes(location);
}

void Index::remove_from_counts(VmState& vm, PageEntry entry) {
  const PageLocation location = entry.location;
  if (location.is_local()) {
    --vm.local_pages;
  } else if (location.in_pool()) {
    --vm.pool_pages;
    segments_.mark_dead(entry);
  }
  remove_live_bytes(location);
}

// A checkpoint is the index as a series of changes, called pieces. The first piece has every VM,
// with its departing pages. Then come the segments, and then, VM by VM, the bitmaps of its freed
// pages, its page entries with their fallbacks, and its contenders.
void Index::begin_checkpoint() { checkpoint_cursor_.reset(); }

std::optional<Bytes> Index::next_checkpoint_piece() {
  if (!checkpoint_cursor_) {
    checkpoint_cursor_ = Cursor{.last_segment = Serial{}};
    return checkpoint_start().SerializeAsString();
  }
  if (const std::optional<Serial> last = checkpoint_cursor_->last_segment) {
    if (const pb::HostChange piece = checkpoint_segments(*last); !piece.segments_added().empty()) {
      checkpoint_cursor_ = Cursor::after(piece);
      return piece.SerializeAsString();
    }
  }
  for (auto at = vms_.lower_bound(checkpoint_cursor_->vm); at != vms_.end(); ++at) {
    const auto& [id, vm] = *at;
    const pb::HostChange piece =
        checkpoint_pages(vm, id == checkpoint_cursor_->vm ? *checkpoint_cursor_ : Cursor{});
    if (!piece.has_freed() && !piece.has_placed() && !piece.has_contenders_added()) continue;
    checkpoint_cursor_ = Cursor::after(piece);
    return piece.SerializeAsString();
  }
  return {};
}

void Index::resume_checkpoint(ByteView piece) {
  pb::HostChange change;
  change.ParseFromArray(piece.data(), static_cast<int>(piece.size()));
  checkpoint_cursor_ = Cursor::after(change);
}

Index::Cursor Index::Cursor::after(const pb::HostChange& piece) {
  if (piece.has_freed()) return {{}, VmId{piece.freed().vm()}, piece.freed().first() + 1, 0};
  if (piece.has_placed()) {
    return {{}, VmId{piece.placed().vm()}, UINT32_MAX, *piece.placed().pages().rbegin() + 1};
  }
  if (piece.has_contenders_added()) {
    const pb::HostChange::Placed& added = piece.contenders_added();
    const uint64_t last = contender_key(PageLocation::from_bits(*added.locations().rbegin()));
    return {{}, VmId{added.vm()}, UINT32_MAX, UINT32_MAX, last + 1};
  }
  if (piece.has_start_state()) return {.last_segment = Serial{}};
  // Later segments are in the log as changes, and following them might never end.
  if (piece.segments_added_size() < tuning::kCheckpointPieceEntries) return {};
  return {.last_segment = decode(piece.segments_added().rbegin()->name())};
}

pb::HostChange Index::checkpoint_start() {
  pb::HostChange change;
  *change.mutable_start_state() = start_state_;
  change.set_secret_check(secret_check_);
  *change.mutable_members() = members_;
  *change.mutable_witness_sets() = witness_sets_;
  if (silence_.epoch() != 0) *change.mutable_silence() = silence_;
  *change.mutable_drops() = drops_.checkpoint();
  // A removal may be unfinished although later ones have pushed it out of the list. They will
  // again.
  for (const auto& [id, vm] : vms_) {
    if (vm.is_being_removed && std::ranges::count(removed_vms_, id) == 0)
      change.add_vms_being_removed(std::to_underlying(id));
  }
  for (const VmId id : removed_vms_) change.add_vms_being_removed(std::to_underlying(id));
  for (const auto& [id, vm] : vms_) {
    tierswap::add_vm(change, vm.spec, vm.table.untouched());
    if (vm.guest.id != 0 || vm.guest.swap_outs != 0) add_guest(change, id, vm.guest);
    if (vm.holder_user) add_holder(change, id, vm.holder_user);
    if (vm.departing.empty()) continue;
    pb::HostChange::Pages& departing = *change.add_departures_begun();
    departing.set_vm(vm.spec.id());
    for (const auto& [page, departure] : vm.departing) departing.add_pages(page);
  }
  return change;
}

pb::HostChange Index::checkpoint_segments(Serial after) {
  pb::HostChange change;
  for (auto at = segments_.by_name().upper_bound(after);
       at != segments_.by_name().end() &&
       change.segments_added_size() < tuning::kCheckpointPieceEntries;
       ++at) {
    add_segment(change, at->second, segments_.at(at->second));
  }
  return change;
}

// The VM's next piece. It is empty once all of the VM has been written.
pb::HostChange Index::checkpoint_pages(const VmState& vm, Cursor from) const {
  pb::HostChange change;
  const PageTable& table = vm.table;
  if (const auto mask = table.freed().lower_bound(from.mask); mask != table.freed().end()) {
    change.mutable_freed()->set_vm(vm.spec.id());
    change.mutable_freed()->set_first(mask->first);
    change.mutable_freed()->set_mask(mask->second.data(), mask->second.size());
    return change;
  }
  for (PageNo page = std::min(from.page, table.pages());
       change.placed().pages_size() < tuning::kCheckpointPieceEntries; ++page) {
    page = table.first_in_use({page, table.pages() - page});
    if (page == table.pages()) break;
    if (table.has_entry(page)) add_placed(change, vm.id(), page, table.get(page));
    for (const PageEntry former : fallbacks_of({vm.id(), page}))
      add_fallback(change, {vm.id(), page}, former);
  }
  if (change.has_placed()) return change;
  for (const auto& [key, contender] :
       std::ranges::subrange(vm.contenders.lower_bound(from.contender), vm.contenders.end()) |
           std::views::take(tuning::kCheckpointPieceEntries))
    add_entry(*change.mutable_contenders_added(), vm.id(), contender.page, contender.entry);
  return change;
}

uint64_t Index::vm_checkpoint_bytes(uint32_t pages, uint64_t entries, PageLocation untouched) {
  const uint64_t per_entry =
      sizeof(PageEntry) + google::protobuf::io::CodedOutputStream::VarintSize32(pages);
  const uint64_t masks = untouched.is_lost() ? divide_up(pages, PageTable::kMaskPages) : 0;
  return kBytesPerVm + entries * per_entry +
         divide_up(entries, tuning::kCheckpointPieceEntries) * kBytesPerPiece +
         masks * (PageTable::kMaskPages / 8 + kBytesPerPiece);
}

// Every bitmap of freed pages that a recovered VM could come to need is counted from its recovery
// on, when the disk is still empty. So the journal always has room for them, and a free never adds
// to this figure.
uint64_t Index::checkpoint_bytes() const {
  if (!checkpoint_bytes_) {
    checkpoint_bytes_ = kBytesPerIndex + members_.ByteSizeLong() + start_state_.ByteSizeLong() +
                        drops_.checkpoint_bytes() + segments_.count() * kCheckpointBytesPerSegment +
                        fallbacks_.size() * kBytesPerFallback;
    for (const auto& [id, vm] : vms_) {
      const uint64_t entries = loader_ ? loader_->entries(id) : vm.used_pages();
      *checkpoint_bytes_ += vm_checkpoint_bytes(vm.table.pages(), entries + vm.contenders.size(),
                                                vm.table.untouched());
      if (!vm.contenders.empty()) *checkpoint_bytes_ += kBytesPerPiece;
      if (!vm.departing.empty())
        *checkpoint_bytes_ += kBytesPerPiece + vm.departing.size() * kBytesPerDeparture;
    }
  }
  return *checkpoint_bytes_;
}

}  // namespace tierswap
