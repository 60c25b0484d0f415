// One VM's pages: 20 bytes each, in chunks that exist only once a page of theirs has been used.
#pragma once

#include <bitset>

#include "host/index/place.h"
#include "placement/policy.h"

namespace tierswap {

struct PageEntry {
  Version version = Version::none;
  Place place;

  bool operator==(const PageEntry&) const = default;
};

class PageTable {
 public:
  static constexpr uint32_t kChunkPages = 512;

  // `untouched` is where a page is until it is set: zero, or lost after the loss of a disk.
  PageTable(uint32_t pages, Place untouched)
      : pages_(pages), untouched_(untouched), chunks_(divide_up(pages, kChunkPages)) {}

  uint32_t pages() const { return pages_; }
  Place untouched() const { return untouched_; }
  bool has_chunk(PageNo page) const { return find(page) != nullptr; }
  uint32_t chunk_count() const { return chunk_count_; }
  uint64_t memory_bytes() const {
    return chunks_.size() * sizeof(chunks_[0]) + chunk_count_ * sizeof(Chunk);
  }

  PageEntry get(PageNo page) const {
    const Chunk* chunk = find(page);
    return chunk ? chunk->entries[page % kChunkPages] : PageEntry{.place = untouched_};
  }
  void set(PageNo page, PageEntry entry) { make(page).entries[page % kChunkPages] = entry; }

  Heat& heat(PageNo page) { return make(page).heat[page % kChunkPages]; }

  // A change to the page is in the journal's hands. There is never more than one.
  bool is_busy(PageNo page) const { return test(&Chunk::busy, page); }
  void set_busy(PageNo page, bool busy) { assign(&Chunk::busy, page, busy); }

  // A memory guest holds the page, so its stored copy is spare.
  bool is_lent(PageNo page) const { return test(&Chunk::lent, page); }
  void set_lent(PageNo page, bool lent) { assign(&Chunk::lent, page, lent); }

  // Calls visit(page, entry) for the pages in `range` whose chunks exist.
  void for_each(PageRange range, auto visit) const {
    for (PageNo page = range.first; page < std::min(range.end(), pages_); ++page) {
      if (has_chunk(page)) {
        visit(page, get(page));
      } else {
        page |= kChunkPages - 1;
      }
    }
  }
  void for_each(auto visit) const { for_each({0, pages_}, visit); }

 private:
  using Flags = std::bitset<kChunkPages>;
  struct Chunk {
    std::array<PageEntry, kChunkPages> entries;
    std::array<Heat, kChunkPages> heat;
    Flags busy;
    Flags lent;
  };

  const Chunk* find(PageNo page) const {
    ensure(page < pages_, "a page is within its VM");
    return chunks_[page / kChunkPages].get();
  }
  Chunk& make(PageNo page) {
    if (!find(page)) {
      chunks_[page / kChunkPages] = std::make_unique<Chunk>();
      chunks_[page / kChunkPages]->entries.fill({.place = untouched_});
      ++chunk_count_;
    }
    return *chunks_[page / kChunkPages];
  }
  bool test(Flags Chunk::* flags, PageNo page) const {
    const Chunk* chunk = find(page);
    return chunk && (chunk->*flags)[page % kChunkPages];
  }
  void assign(Flags Chunk::* flags, PageNo page, bool value) {
    if (value || has_chunk(page)) (make(page).*flags)[page % kChunkPages] = value;
  }

  uint32_t pages_;
  Place untouched_;
  std::vector<std::unique_ptr<Chunk>> chunks_;
  uint32_t chunk_count_ = 0;
};

}  // namespace tierswap
