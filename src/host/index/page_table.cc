#include "host/index/page_table.h"

#include <algorithm>

#include "format/bitmap.h"

namespace tierswap {
namespace {

constexpr uint64_t kBytesPerMask = 640;  // With its node in the map, as the allocator rounds it.

}  // namespace

PageTable::PageTable(uint32_t pages, PageLocation untouched)
    : pages_(pages), untouched_(untouched), chunks_(divide_up(pages, kChunkPages)) {}

uint64_t PageTable::bytes_of(uint64_t pages, uint64_t chunks, uint64_t leaves, uint64_t masks) {
  return divide_up(pages, kChunkPages) * sizeof(std::unique_ptr<Chunk>) + chunks * sizeof(Chunk) +
         leaves * sizeof(Leaf) + masks * kBytesPerMask;
}

uint64_t PageTable::max_memory_bytes(uint64_t pages, uint64_t in_use) {
  return bytes_of(pages, std::min(in_use, divide_up(pages, kChunkPages)),
                  std::min(in_use, divide_up(pages, kLeafPages)), divide_up(pages, kMaskPages));
}

uint64_t PageTable::memory_bytes() const {
  return bytes_of(pages_, chunk_count_, leaf_count_, freed_.size());
}

void PageTable::set(PageNo page, PageEntry entry) {
  if (!entry.location.is_zero()) {
    Leaf& leaf = make_leaf(page);
    const std::scoped_lock lock(*mutex_);
    leaf.entries[page % kLeafPages] = entry;
    return;
  }
  mark_freed({page, 1});
  if (Leaf* leaf = find_leaf(page)) {
    {
      const std::scoped_lock lock(*mutex_);
      leaf->entries[page % kLeafPages] = {};
    }
    drop_leaf_if_empty(page);
  }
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

PageNo PageTable::first_in_use(PageRange pages) const {
  for (PageNo page = pages.first; page < pages.end(); ++page) {
    const Leaf* leaf = find_leaf(page);
    if (is_busy(page) || (leaf && leaf->uses(page % kLeafPages))) return page;
    if (!find_chunk(page)) page |= kChunkPages - 1;
  }
  return pages.end();
}

Heat& PageTable::heat(PageNo page) {
  ensure(has_entry(page), "only a stored page gains heat");
  return find_leaf(page)->heat[page % kLeafPages];
}

Heat PageTable::heat_or_none(PageNo page) const {
  const Leaf* leaf = find_leaf(page);
  return leaf ? leaf->heat[page % kLeafPages] : Heat{};
}

Heat PageTable::take_heat(PageNo page) {
  Leaf* leaf = find_leaf(page);
  if (!leaf) return {};
  const Heat heat = std::exchange(leaf->heat[page % kLeafPages], {});
  drop_leaf_if_empty(page);
  return heat;
}

PageNo PageTable::first_copy_from(PageNo page) const {
  for (; page < pages_; ++page) {
    const Leaf* leaf = find_leaf(page);
    if (leaf && is_in_guest(page) && leaf->entries[page % kLeafPages].location.is_stored()) break;
    if (!leaf) page |= find_chunk(page) ? kLeafPages - 1 : kChunkPages - 1;
  }
  return std::min(page, pages_);
}

void PageTable::clear_in_guest() {
  for (size_t number = 0; number < chunks_.size(); ++number) {
    if (!chunks_[number]) continue;
    chunks_[number]->in_guest.reset();
    drop_chunk_if_empty(number * kChunkPages);
  }
}

void PageTable::assign(Flags Chunk::* flags, PageNo page, bool value) {
  if (test(flags, page) == value) return;
  (make_chunk(page).*flags)[page % kChunkPages] = value;
  if (!value) drop_chunk_if_empty(page);
}

PageTable::Chunk& PageTable::make_chunk(PageNo page) {
  if (!find_chunk(page)) {
    replace(chunks_[page / kChunkPages], std::make_unique<Chunk>());
    ++chunk_count_;
  }
  return *find_chunk(page);
}

PageTable::Leaf& PageTable::make_leaf(PageNo page) {
  std::unique_ptr<Leaf>& leaf = make_chunk(page).leaves[page % kChunkPages / kLeafPages];
  if (!leaf) {
    replace(leaf, std::make_unique<Leaf>());
    ++leaf_count_;
  }
  return *leaf;
}

void PageTable::drop_leaf_if_empty(PageNo page) {
  std::unique_ptr<Leaf>& leaf = find_chunk(page)->leaves[page % kChunkPages / kLeafPages];
  for (uint32_t slot = 0; slot < kLeafPages; ++slot) {
    if (leaf->uses(slot)) return;
  }
  replace(leaf, {});
  --leaf_count_;
  drop_chunk_if_empty(page);
}

void PageTable::drop_chunk_if_empty(PageNo page) {
  std::unique_ptr<Chunk>& chunk = chunks_[page / kChunkPages];
  const auto exists = [](const std::unique_ptr<Leaf>& leaf) { return leaf != nullptr; };
  if (std::ranges::any_of(chunk->leaves, exists) || chunk->busy.any() || chunk->in_guest.any())
    return;
  replace(chunk, {});
  --chunk_count_;
}

}  // namespace tierswap
