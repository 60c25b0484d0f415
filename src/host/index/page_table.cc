#include "host/index/page_table.h"

#include <algorithm>

#include "format/bitmap.h"

namespace tierswap {
namespace {

constexpr uint64_t kBytesPerMask = 640;  // With its node in the map, as the allocator rounds it.

}  // namespace

PageTable::PageTable(uint32_t pages, PageLocation untouched)
    : pages_(pages), untouched_(untouched), chunks_(divide_up(pages, kChunkPages)) {}

uint64_t PageTable::bytes_without_values(uint64_t pages, uint64_t chunks, uint64_t masks) {
  return divide_up(pages, kChunkPages) * sizeof(std::unique_ptr<Chunk>) + chunks * sizeof(Chunk) +
         masks * kBytesPerMask;
}

uint64_t PageTable::max_memory_bytes(uint64_t pages, uint64_t in_use) {
  const uint64_t groups = divide_up(pages, kGroupSlots);
  return bytes_without_values(pages, std::min(in_use, divide_up(pages, kChunkPages)),
                              divide_up(pages, kMaskPages)) +
         SparseGroup<PageEntry>::max_allocated_bytes(in_use, groups) +
         SparseGroup<Heat>::max_allocated_bytes(in_use, groups);
}

uint64_t PageTable::memory_bytes() const {
  return bytes_without_values(pages_, chunk_count_, freed_.size()) + value_bytes_;
}

// The former values are freed after the lock has been released.
template <class T>
void PageTable::replace(SparseGroup<T>& values, SparseGroup<T> replacement) {
  value_bytes_ += replacement.allocated_bytes() - values.allocated_bytes();
  std::unique_lock lock(mutex_, std::defer_lock);
  if (std::is_same_v<T, PageEntry>) {
    entry_count_ += uint64_t{replacement.size()} - values.size();
    lock.lock();
  }
  std::swap(values, replacement);
}

void PageTable::set(PageNo page, PageEntry entry) {
  const uint32_t slot = page % kGroupSlots;
  if (entry.location.is_zero()) mark_freed({page, 1});
  if (entry.location.is_zero() || (entry.location == untouched_ && !was_freed(page))) {
    if (!has_entry(page)) return;
    SparseGroup<PageEntry>& entries = find_group(page)->entries;
    replace(entries, entries.without(slot));
    return drop_chunk_if_empty(page);
  }
  SparseGroup<PageEntry>& entries = make_group(page).entries;
  PageEntry* present = entries.find(slot);
  if (!present && !entries.has_room()) return replace(entries, entries.with(slot, entry));
  const std::scoped_lock lock(mutex_);
  if (present) {
    *present = entry;
  } else {
    entries.insert(slot, entry);
    ++entry_count_;
  }
}

void PageTable::lose_the_rest() {
  untouched_ = PageLocation::lost();
  freed_.clear();
}

void PageTable::set_all(std::span<const PageNo> pages, std::span<const PageEntry> entries) {
  for (size_t first = 0, end = 1; first < pages.size(); first = end++) {
    while (end < pages.size() && pages[end] / kGroupSlots == pages[first] / kGroupSlots) ++end;
    const auto is_lost = [](const PageEntry& entry) { return entry.location.is_lost(); };
    if (end - first == 1 || std::ranges::any_of(entries.subspan(first, end - first), is_lost)) {
      for (size_t i = first; i < end; ++i) set(pages[i], entries[i]);
    } else {
      set_in_one_group(pages.subspan(first, end - first), entries.subspan(first, end - first));
    }
  }
}

void PageTable::set_in_one_group(std::span<const PageNo> pages,
                                 std::span<const PageEntry> entries) {
  SparseGroup<PageEntry>& group = make_group(pages[0]).entries;
  std::array<PageEntry, kGroupSlots> slots = group.unpacked();
  uint64_t used = group.used();
  for (size_t i = 0; i < pages.size(); ++i) {
    const uint64_t bit = uint64_t{1} << pages[i] % kGroupSlots;
    slots[pages[i] % kGroupSlots] = entries[i];
    used = entries[i].location.is_zero() ? used & ~bit : used | bit;
    if (entries[i].location.is_zero()) mark_freed({pages[i], 1});
  }
  replace(group, {used, slots});
  drop_chunk_if_empty(pages[0]);
}

void PageTable::mark_freed(PageRange pages) {
  for (PageNo page = pages.first; untouched_.is_lost() && page < pages.end();) {
    const PageNo first = page - page % kMaskPages;
    auto& mask = freed_[first];
    for (; page < std::min(pages.end(), first + kMaskPages); ++page) {
      char& byte = mask[(page - first) / 8];
      byte = static_cast<char>(byte | 1 << (page % 8));
    }
  }
}

void PageTable::mark_freed(PageNo first, ByteView mask) {
  auto& known = freed_[first];
  ensure(mask.size() == known.size(), "a mask of freed pages is whole");
  std::ranges::transform(known, mask, known.begin(), std::bit_or<char>());
}

bool PageTable::was_freed(PageNo page) const {
  const auto found = freed_.find(page - page % kMaskPages);
  return found != freed_.end() && test_bit(ByteView(found->second), page % kMaskPages);
}

PageNo PageTable::first_to_free(PageRange pages) const {
  if (!untouched_.is_lost()) return first_in_use(pages);
  PageNo page = pages.first;
  while (page < pages.end() && was_freed(page)) ++page;
  return first_in_use({pages.first, page - pages.first});
}

PageNo PageTable::first_set(PageRange pages, auto bits_of) const {
  for (PageNo page = pages.first; page < pages.end();) {
    const Group* group = find_group(page);
    const uint64_t ahead = group ? std::invoke(bits_of, group) >> page % kGroupSlots : 0;
    if (ahead != 0) return std::min<PageNo>(page + std::countr_zero(ahead), pages.end());
    page = round_up(page + 1, group ? kGroupSlots : kChunkPages);
  }
  return pages.end();
}

PageNo PageTable::first_in_use(PageRange pages) const { return first_set(pages, &Group::in_use); }

PageNo PageTable::first_in_guest(PageNo page) const {
  return first_set({page, pages_ - page}, &Group::in_guest);
}

Heat& PageTable::heat(PageNo page) {
  ensure(has_entry(page), "only a stored page gains heat");
  SparseGroup<Heat>& heat = find_group(page)->heat;
  const uint32_t slot = page % kGroupSlots;
  if (!heat.find(slot))
    heat.has_room() ? heat.insert(slot, {}) : replace(heat, heat.with(slot, {}));
  return *heat.find(slot);
}

Heat PageTable::heat_or_none(PageNo page) const {
  const Group* group = find_group(page);
  const Heat* heat = group ? group->heat.find(page % kGroupSlots) : nullptr;
  return heat ? *heat : Heat{};
}

Heat PageTable::take_heat(PageNo page) {
  Group* group = find_group(page);
  const uint32_t slot = page % kGroupSlots;
  if (!group || !group->heat.find(slot)) return {};
  const Heat heat = *group->heat.find(slot);
  replace(group->heat, group->heat.without(slot));
  drop_chunk_if_empty(page);
  return heat;
}

void PageTable::assign(uint64_t Group::* flags, PageNo page, bool value) {
  if (test(flags, page) == value) return;
  make_group(page).*flags ^= uint64_t{1} << page % kGroupSlots;
  if (!value) drop_chunk_if_empty(page);
}

PageTable::Group& PageTable::make_group(PageNo page) {
  if (!find_group(page)) {
    auto chunk = std::make_unique<Chunk>();
    ++chunk_count_;
    const std::scoped_lock lock(mutex_);
    chunks_[page / kChunkPages] = std::move(chunk);
  }
  return *find_group(page);
}

void PageTable::drop_chunk_if_empty(PageNo page) {
  const auto is_empty = [](const Group& group) { return (group.in_use() | group.in_guest) == 0; };
  std::unique_ptr<Chunk>& chunk = chunks_[page / kChunkPages];
  if (!is_empty(*find_group(page)) || !std::ranges::all_of(*chunk, is_empty)) return;
  --chunk_count_;
  std::unique_ptr<Chunk> dropped;
  const std::scoped_lock lock(mutex_);
  chunk.swap(dropped);
}

}  // namespace tierswap
