#include "host/store/cache_slots.h"

#include <sys/mman.h>

#include <cstring>

namespace tierswap {

CachedPage& CacheSlots::slot(size_t size_class, uint64_t index) {
  const uint64_t per_block = slots_per_block(size_class);
  Block& block = *classes_[size_class].blocks[index / per_block];
  return *reinterpret_cast<CachedPage*>(&block.bytes[index % per_block * slot_bytes(size_class)]);
}

CachedPage& CacheSlots::at(uint64_t index) {
  size_t size_class = 0;
  while (index >= classes_[size_class].count) index -= classes_[size_class++].count;
  return slot(size_class, index);
}

CachedPage& CacheSlots::last_of(uint64_t length) {
  return slot(class_of(length), classes_[class_of(length)].count - 1);
}

CachedPage& CacheSlots::push(const CachedPage& head, ByteView packed) {
  SizeClass& size_class = classes_.at(class_of(head.length));
  if (size_class.count++ % slots_per_block(class_of(head.length)) == 0)
    size_class.blocks.push_back(std::make_unique_for_overwrite<Block>());
  ++count_;
  CachedPage* page = std::construct_at(&last_of(head.length), head);
  packed.copy(reinterpret_cast<char*>(page + 1), head.length);
  return *page;
}

void CacheSlots::copy(const CachedPage& from, CachedPage& to) {
  std::memcpy(&to, &from, sizeof(CachedPage) + from.length);
}

void CacheSlots::pop(uint64_t length) {
  SizeClass& size_class = classes_[class_of(length)];
  if (--size_class.count % slots_per_block(class_of(length)) == 0) {
    // The allocator cannot give back the memory of a daemon that has locked it.
    ::madvise(size_class.blocks.back().get(), sizeof(Block), MADV_DONTNEED_LOCKED);
    size_class.blocks.pop_back();
  }
  --count_;
}

}  // namespace tierswap
