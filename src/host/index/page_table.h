// The version, location and heat of each of one VM's pages. The VM's VmState owns it, and only the
// shard's loop may use it, except for get_from_any_thread().
//
// Its memory follows the pages in use and not the VM's size. Entries and heat are packed in sparse
// groups, so a stored page costs 20 to 26 bytes however the pages that stay in the guest lie
// between them. A page that is alone in its chunk costs 416.
//
// A page without an entry reads as zeros, except in a VM that was recovered after the loss of a
// disk. There it is lost until it is freed, and one bit a page records which have been.
#pragma once

#include <map>
#include <mutex>

#include "base/sparse_group.h"
#include "host/index/page_location.h"
#include "host/placement/policy.h"

namespace tierswap {

struct PageEntry {
  Version version = Version::none;
  PageLocation location;

  bool operator==(const PageEntry&) const = default;
};

class PageTable {
 public:
  static constexpr uint32_t kChunkPages = 512;
  static constexpr uint32_t kMaskPages = 4096;
  // Bitmaps of kMaskPages bits, by their first page.
  using Masks = std::map<PageNo, std::array<char, kMaskPages / 8>>;

  // `untouched` is where a page is until it is set: zero, or lost after the loss of a disk.
  PageTable(uint32_t pages, PageLocation untouched);

  // The most that memory_bytes() can be while `in_use` pages have an entry, heat or a flag.
  static uint64_t max_memory_bytes(uint64_t pages, uint64_t in_use);
  uint64_t memory_bytes() const;
  uint32_t pages() const { return pages_; }
  PageLocation untouched() const { return untouched_; }

  PageEntry get(PageNo page) const {
    if (const PageEntry* entry = find_entry(page)) return *entry;
    return {.location = untouched_.is_lost() && !was_freed(page) ? PageLocation::lost()
                                                                 : PageLocation::zero()};
  }
  // The entry of a stored page, or else an empty one.
  PageEntry get_from_any_thread(PageNo page) const {
    const std::scoped_lock lock(mutex_);
    const PageEntry* entry = find_entry(page);
    return entry ? *entry : PageEntry{};
  }
  // Whether the page is stored, or was lost by itself and not with the whole disk.
  bool has_entry(PageNo page) const { return find_entry(page) != nullptr; }
  void set(PageNo page, PageEntry entry);
  // As set() for each in turn, but quicker where neighbours follow each other.
  void set_all(std::span<const PageNo> pages, std::span<const PageEntry> entries);
  // From now on each page without an entry is lost, also one that was freed.
  void lose_the_rest();
  uint64_t entry_count() const { return entry_count_; }

  // From now on these pages read as zeros while they have no entry.
  void mark_freed(PageRange pages);
  void mark_freed(PageNo first, ByteView mask);  // An element of freed(), on replay.
  const Masks& freed() const { return freed_; }
  // The first page of the range that is busy, has heat or does not read as zeros; or its end.
  PageNo first_to_free(PageRange pages) const;

  // The page must be stored. The reference is valid until the table next changes.
  Heat& heat(PageNo page);
  Heat heat_or_none(PageNo page) const;
  // Returns the heat that the page had.
  Heat take_heat(PageNo page);

  // Whether a change to the page is pending in the journal. There is never more than one.
  bool is_busy(PageNo page) const { return test(&Group::busy, page); }
  void set_busy(PageNo page, bool busy) { assign(&Group::busy, page, busy); }

  // Whether the page is resident in a memory guest, which makes its record a swap-cache copy.
  bool is_in_guest(PageNo page) const { return test(&Group::in_guest, page); }
  void set_in_guest(PageNo page, bool in_guest) { assign(&Group::in_guest, page, in_guest); }
  // The first such page from this one on, or the number of pages.
  PageNo first_in_guest(PageNo page) const;

  // The first page of the range that has an entry, has heat or is busy; or the range's end.
  PageNo first_in_use(PageRange pages) const;
  // Calls visit(page, entry) for each such page. It may change the table.
  void for_each(PageRange range, auto visit) const {
    const PageNo end = std::min(range.end(), pages_);
    for (PageNo page = range.first; page < end; ++page) {
      page = first_in_use({page, end - page});
      if (page < end) visit(page, get(page));
    }
  }
  void for_each(auto visit) const { for_each({0, pages_}, visit); }
  // Several times quicker, but `visit` is not told the page, and must not change the table.
  void for_each_entry(auto visit) const {
    for (const std::unique_ptr<Chunk>& chunk : chunks_) {
      if (!chunk) continue;
      for (const Group& group : *chunk) std::ranges::for_each(group.entries.values(), visit);
    }
  }

 private:
  struct Group {
    SparseGroup<PageEntry> entries;
    SparseGroup<Heat> heat;
    uint64_t busy = 0;
    uint64_t in_guest = 0;

    uint64_t in_use() const { return entries.used() | heat.used() | busy; }
  };
  // It lies in the table, to save a fault a cache miss. A table moves only before it is shared.
  struct Mutex : std::mutex {
    Mutex() = default;
    Mutex(Mutex&&) noexcept {}
    Mutex& operator=(Mutex&&) noexcept { return *this; }
  };
  using Chunk = std::array<Group, kChunkPages / kGroupSlots>;

  static uint64_t bytes_without_values(uint64_t pages, uint64_t chunks, uint64_t masks);

  Group* find_group(PageNo page) const {
    ensure(page < pages_, "a page is within its VM");
    Chunk* chunk = chunks_[page / kChunkPages].get();
    return chunk ? &(*chunk)[page % kChunkPages / kGroupSlots] : nullptr;
  }
  const PageEntry* find_entry(PageNo page) const {
    const Group* group = find_group(page);
    return group ? group->entries.find(page % kGroupSlots) : nullptr;
  }
  bool test(uint64_t Group::* flags, PageNo page) const {
    const Group* group = find_group(page);
    return group && (group->*flags >> page % kGroupSlots & 1) != 0;
  }
  void assign(uint64_t Group::* flags, PageNo page, bool value);
  PageNo first_set(PageRange pages, auto bits_of) const;
  template <class T>
  void replace(SparseGroup<T>& values, SparseGroup<T> replacement);
  void set_in_one_group(std::span<const PageNo> pages, std::span<const PageEntry> entries);
  bool was_freed(PageNo page) const;
  Group& make_group(PageNo page);
  void drop_chunk_if_empty(PageNo page);

  uint32_t pages_;
  PageLocation untouched_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  // The loop holds it to change an entry or a pointer, and other threads to read them.
  mutable Mutex mutex_;
  Masks freed_;
  uint32_t chunk_count_ = 0;
  uint64_t entry_count_ = 0;
  uint64_t value_bytes_ = 0;  // Of entries and heat.
};

}  // namespace tierswap
