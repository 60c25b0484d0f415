// The memory of the DRAM tier's pages. The tier owns it, and only the shard's loop may use it.
//
// Each size class is a dense array of slots, kept in blocks. The owner fills a hole with the last
// page of its class, so the memory that the tier gives up is whole blocks, which the kernel gets
// back. With an allocation for each page, the survivors would keep nearly all of it in use.
#pragma once

#include "host/index/vm_state.h"

namespace tierswap {

// The head of a slot. The packed page follows it.
struct CachedPage {
  ByteView packed() const { return {reinterpret_cast<const char*>(this + 1), length}; }

  Version version;
  VmState* vm;  // All of a VM's versions are erased before the VM is.
  Heat heat;    // A copy of its page's.
  uint32_t length;
};

class CacheSlots {
 public:
  // What a page of this length takes, with its share of the unused end of a block.
  static uint64_t bytes_for(uint64_t length) {
    return sizeof(Block) / slots_per_block(class_of(length));
  }

  uint64_t count() const { return count_; }
  CachedPage& at(uint64_t index);  // In no particular order.
  CachedPage& last_of(uint64_t length);

  CachedPage& push(const CachedPage& head, ByteView packed);
  // For two pages of the same class.
  static void copy(const CachedPage& from, CachedPage& to);
  void pop(uint64_t length);

 private:
  static constexpr uint64_t kClassBytes = 128;

  struct alignas(kPageSize) Block {
    std::array<char, 128 * kKiB> bytes;
  };
  struct SizeClass {
    std::vector<std::unique_ptr<Block>> blocks;
    uint64_t count = 0;
  };

  static size_t class_of(uint64_t length) { return divide_up(length, kClassBytes); }
  static uint64_t slot_bytes(size_t size_class) {
    return sizeof(CachedPage) + size_class * kClassBytes;
  }
  static uint64_t slots_per_block(size_t size_class) {
    return sizeof(Block) / slot_bytes(size_class);
  }
  CachedPage& slot(size_t size_class, uint64_t index);

  std::array<SizeClass, kPageSize / kClassBytes + 1> classes_;
  uint64_t count_ = 0;
};

}  // namespace tierswap
