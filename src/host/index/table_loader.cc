#include "host/index/table_loader.h"

#include <google/protobuf/io/coded_stream.h>

#include <atomic>
#include <boost/unordered/unordered_flat_map.hpp>

#include "host/index/tuning.h"

namespace tierswap {
namespace {

using SegmentUses = boost::unordered_flat_map<SegmentHandle, SegmentTable::Use>;

std::optional<VmId> vm_if_only_placed(ByteView encoded) {
  constexpr uint32_t kPlacedTag = pb::HostChange::kPlacedFieldNumber << 3 | 2;
  constexpr uint32_t kVmTag = pb::HostChange::Placed::kVmFieldNumber << 3 | 1;
  const auto size = static_cast<int>(encoded.size());
  google::protobuf::io::CodedInputStream in(reinterpret_cast<const uint8_t*>(encoded.data()), size);
  int length = 0;
  uint64_t vm = 0;
  const bool fits = in.ReadTag() == kPlacedTag && in.ReadVarintSizeAsInt(&length) &&
                    length == size - in.CurrentPosition() && in.ReadTag() == kVmTag &&
                    in.ReadLittleEndian64(&vm);
  return fits ? std::optional(VmId{vm}) : std::nullopt;
}

void place(LoadedVm& vm, const pb::HostChange::Placed& placed) {
  const std::span pages(placed.pages().data(), placed.pages_size());
  const std::span versions(placed.versions().data(), pages.size());
  const std::span locations(placed.locations().data(), pages.size());
  std::vector<PageEntry> entries(pages.size());
  for (size_t i = 0; i < pages.size(); ++i) {
    entries[i] = {Version{versions[i]}, PageLocation::from_bits(locations[i])};
    vm.is_memory |= (versions[i] & kMemoryVersionBit) != 0;
    if (!vm.fallbacks.empty()) vm.fallbacks.erase(pages[i]);
  }
  vm.table.set_all(pages, entries);
}

// A replay that starts at a checkpoint may not know the page yet. Its piece then has the fallback.
void keep_fallback(LoadedVm& vm, const pb::HostChange::Fallback& fallback) {
  const PageEntry former{Version{fallback.version()}, PageLocation::from_bits(fallback.location())};
  const auto [first, last] = vm.fallbacks.equal_range(fallback.page());
  const bool is_known = std::any_of(first, last, [&](auto& one) { return one.second == former; });
  if (vm.table.has_entry(fallback.page()) && !is_known)
    vm.fallbacks.emplace(fallback.page(), former);
}

void clear(LoadedVm& vm, PageRange pages) {
  vm.table.for_each(pages, [&](PageNo page, PageEntry) {
    vm.table.set(page, {});
    vm.fallbacks.erase(page);
  });
  vm.table.mark_freed(pages);
}

void keep_only_local_pages(LoadedVm& vm) {
  vm.table.for_each([&](PageNo page, PageEntry entry) {
    if (!entry.location.is_local()) vm.table.set(page, {});
  });
  vm.table.lose_the_rest();
  vm.fallbacks.clear();
}

void apply(LoadedVm& vm, const Bytes& encoded) {
  pb::HostChange change;
  ensure(change.ParseFromString(encoded), "a journal entry with a good checksum parses");
  place(vm, change.placed());
  for (const auto& fallback : change.fallbacks()) keep_fallback(vm, fallback);
  if (change.has_cleared()) clear(vm, {change.cleared().first(), change.cleared().count()});
  if (change.has_freed()) vm.table.mark_freed(change.freed().first(), change.freed().mask());
  if (change.forget_pages()) keep_only_local_pages(vm);
}

// Several VMs are counted at once, and a segment may hold pages of each.
void count(LoadedVm& vm, SegmentUses& segments, const SlotSummer& summer) {
  vm.table.for_each_entry([&](const PageEntry& entry) {
    const PageLocation location = entry.location;
    if (location.is_local()) {
      const uint32_t extent = std::to_underlying(location.extent());
      if (extent >= vm.bytes_by_extent.size()) vm.bytes_by_extent.resize(extent + 1);
      vm.bytes_by_extent[extent] += location.length();
      ++vm.local_pages;
    } else if (location.in_pool()) {
      SegmentTable::Use& use = segments.at(location.segment());
      std::atomic_ref(use.live_bytes) += location.length();
      std::atomic_ref(use.current.at(location.slot() / 8)) |=
          static_cast<char>(1 << location.slot() % 8);
      std::atomic_ref(use.current_sum) += summer.term(entry);
      ++vm.pool_pages;
    }
  });
}

}  // namespace

void TableLoader::add_vm(const VmState& vm) {
  if (loads_.contains(vm.id())) return;
  loads_[vm.id()] = std::make_shared<Load>(LoadedVm{{vm.table.pages(), vm.table.untouched()}});
}

void TableLoader::keep_only_local_pages(VmId id) {
  pb::HostChange change;
  change.set_forget_pages(true);
  queue(id, change.SerializeAsString(), false);
}

bool TableLoader::try_queue(ByteView encoded) {
  const std::optional<VmId> vm = vm_if_only_placed(encoded);
  if (vm) queue(*vm, encoded, true);
  return vm.has_value();
}

void TableLoader::queue(const pb::HostChange& change) {
  const auto queue_part = [this](const auto& part, auto add_to) {
    pb::HostChange alone;
    *std::invoke(add_to, alone) = part;
    queue(VmId{part.vm()}, alone.SerializeAsString(), alone.has_placed());
  };
  if (change.has_placed()) queue_part(change.placed(), &pb::HostChange::mutable_placed);
  for (const auto& part : change.fallbacks()) queue_part(part, &pb::HostChange::add_fallbacks);
  if (change.has_cleared()) queue_part(change.cleared(), &pb::HostChange::mutable_cleared);
  if (change.has_freed()) queue_part(change.freed(), &pb::HostChange::mutable_freed);
}

void TableLoader::queue(VmId id, ByteView encoded, bool only_places) {
  const auto found = loads_.find(id);
  if (found == loads_.end()) return;
  Load& load = *found->second;
  load.queue.back() += encoded;
  if (!only_places || load.queue.back().size() >= tuning::kLoaderJobBytes)
    load.queue.emplace_back();
  load.queued_bytes += encoded.size();
  if (load.has_job) {
    backlog_bytes_ += encoded.size();
  } else if (load.queued_bytes >= tuning::kLoaderJobBytes) {
    jobs_.spawn(apply_queue(found->second));
  }
}

Task<> TableLoader::apply_queue(std::shared_ptr<Load> load) {
  load->has_job = true;
  backlog_bytes_ += load->queued_bytes;
  while (const uint64_t bytes = std::exchange(load->queued_bytes, 0)) {
    Callback job = [load, queue = std::exchange(load->queue, std::vector<Bytes>(1))] {
      for (const Bytes& encoded : queue) apply(load->vm, encoded);
    };
    co_await loop_.offload(std::move(job));
    load->entries = load->vm.table.entry_count();
    backlog_bytes_ -= bytes;
    progress_.notify();
  }
  load->has_job = false;
}

Task<> TableLoader::await_backlog(uint64_t max_bytes) {
  for (auto at = loads_.begin(); max_bytes == 0 && at != loads_.end(); ++at) {
    if (!at->second->has_job) jobs_.spawn(apply_queue(at->second));
  }
  while (backlog_bytes_ > max_bytes) co_await progress_.wait();
}

Task<std::map<VmId, LoadedVm>> TableLoader::finish(SegmentTable& segments) {
  co_await await_backlog(0);
  const auto uses = std::make_shared<SegmentUses>();
  for (const auto& [name, handle] : segments.by_name()) {
    (*uses)[handle].current.resize(divide_up(segments.at(handle).slots, 8));
  }
  std::vector<Future<>> counting;
  for (const auto& [id, load] : loads_) {
    counting.push_back(loop_.offload(
        [load, uses, summer = segments.summer()] { count(load->vm, *uses, summer); }));
  }
  for (Future<>& counted : counting) co_await std::move(counted);
  for (auto& [handle, use] : *uses) segments.set_use(handle, std::move(use));
  std::map<VmId, LoadedVm> vms;
  for (const auto& [id, load] : loads_) vms.emplace(id, std::move(load->vm));
  co_return vms;
}

}  // namespace tierswap
