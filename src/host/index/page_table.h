// The version, location and heat of each of one VM's pages. The VM's VmState owns it, and only the
// shard's loop may use it, except for get_from_any_thread().
//
// It is a radix tree whose memory follows the pages in use and not the VM's size. A node exists
// only while it holds an entry, some heat or a flag. A page costs 20.5 bytes if its neighbours are
// in use too, and 896 bytes if it is alone.
//
// A page without an entry reads as zeros, except in a VM that was recovered after the loss of a
// disk. There it is lost until it is freed, and one bit a page records which have been.
#pragma once

#include <bitset>
#include <map>
#include <mutex>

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
    if (has_entry(page)) return find_leaf(page)->entries[page % kLeafPages];
    return {.location = untouched_.is_lost() && !was_freed(page) ? PageLocation::lost()
                                                                 : PageLocation::zero()};
  }
  // The entry of a stored page, or else an empty one.
  PageEntry get_from_any_thread(PageNo page) const {
    const std::scoped_lock lock(*mutex_);
    return has_entry(page) ? get(page) : PageEntry{};
  }
  // Whether the page is stored, or was lost by itself and not with the whole disk.
  bool has_entry(PageNo page) const {
    const Leaf* leaf = find_leaf(page);
    return leaf && !leaf->entries[page % kLeafPages].location.is_zero();
  }
  void set(PageNo page, PageEntry entry);

  // From now on these pages read as zeros while they have no entry.
  void mark_freed(PageRange pages);
  void mark_freed(PageNo first, ByteView mask);  // An element of freed(), on replay.
  const Masks& freed() const { return freed_; }
  // The first page of the range that is busy, has heat or does not read as zeros; or its end.
  PageNo first_to_free(PageRange pages) const;

  // The page must be stored. The reference is valid for as long as the page stays stored.
  Heat& heat(PageNo page);
  Heat heat_or_none(PageNo page) const;
  // Returns the heat that the page had.
  Heat take_heat(PageNo page);

  // Whether a change to the page is pending in the journal. There is never more than one.
  bool is_busy(PageNo page) const { return test(&Chunk::busy, page); }
  void set_busy(PageNo page, bool busy) { assign(&Chunk::busy, page, busy); }

  // Whether the page is resident in a memory guest, which makes its record a swap-cache copy.
  bool is_in_guest(PageNo page) const { return test(&Chunk::in_guest, page); }
  void set_in_guest(PageNo page, bool in_guest) { assign(&Chunk::in_guest, page, in_guest); }
  void clear_in_guest();
  // The first page from this one on that has a swap-cache copy, or the number of pages.
  PageNo first_copy_from(PageNo page) const;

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

 private:
  static constexpr uint32_t kLeafPages = 32;

  struct Leaf {
    std::array<PageEntry, kLeafPages> entries;
    std::array<Heat, kLeafPages> heat;

    bool uses(uint32_t slot) const {
      return !entries[slot].location.is_zero() || heat[slot].bits != 0;
    }
  };
  using Flags = std::bitset<kChunkPages>;
  struct Chunk {
    std::array<std::unique_ptr<Leaf>, kChunkPages / kLeafPages> leaves;
    Flags busy;
    Flags in_guest;
  };

  static uint64_t bytes_of(uint64_t pages, uint64_t chunks, uint64_t leaves, uint64_t masks);

  Chunk* find_chunk(PageNo page) const {
    ensure(page < pages_, "a page is within its VM");
    return chunks_[page / kChunkPages].get();
  }
  Leaf* find_leaf(PageNo page) const {
    const Chunk* chunk = find_chunk(page);
    return chunk ? chunk->leaves[page % kChunkPages / kLeafPages].get() : nullptr;
  }
  bool test(Flags Chunk::* flags, PageNo page) const {
    const Chunk* chunk = find_chunk(page);
    return chunk && (chunk->*flags)[page % kChunkPages];
  }
  void assign(Flags Chunk::* flags, PageNo page, bool value);
  template <class Node>
  void replace(std::unique_ptr<Node>& node, std::unique_ptr<Node> replacement) {
    const std::scoped_lock lock(*mutex_);
    node.swap(replacement);
  }
  bool was_freed(PageNo page) const;
  Chunk& make_chunk(PageNo page);
  Leaf& make_leaf(PageNo page);
  void drop_leaf_if_empty(PageNo page);
  void drop_chunk_if_empty(PageNo page);

  uint32_t pages_;
  PageLocation untouched_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  // The loop holds it to change an entry or a pointer to a node, and other threads to read them.
  std::unique_ptr<std::mutex> mutex_ = std::make_unique<std::mutex>();
  Masks freed_;
  uint32_t chunk_count_ = 0;
  uint32_t leaf_count_ = 0;
};

}  // namespace tierswap
