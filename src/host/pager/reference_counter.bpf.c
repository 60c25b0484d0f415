// The kernel's half of reference_counter.h. It is attached to nothing, runs only within the
// daemon's own system call, and only reads. libbpf finds the fields below by name in the running
// kernel.
#include <linux/bpf.h>
// After it.
#include <bpf/bpf_core_read.h>
#include <bpf/bpf_helpers.h>

#pragma clang attribute push(__attribute__((preserve_access_index)), apply_to = record)
typedef struct {
  int counter;
} atomic_t;
struct folio {
  struct address_space* mapping;
  unsigned long index;
  atomic_t _mapcount;  // One less than the page table entries that map it.
  atomic_t _refcount;
};
struct xa_node {
  unsigned char shift;
  void* slots[64];
};
struct xarray {
  void* xa_head;
};
struct address_space {
  struct xarray i_pages;
};
struct file {
  struct address_space* f_mapping;
};
struct fdtable {
  struct file** fd;
};
struct files_struct {
  struct fdtable* fdt;
};
struct task_struct {
  struct files_struct* files;
};
#pragma clang attribute pop

enum { kUnknown = -1, kBitsPerLevel = 6, kSlots = 1 << kBitsPerLevel, kMaxLevels = 11 };
enum { kPagesPerCall = 8, kMaxCount = 14 };

// The low bits of an entry in a file's tree of pages. See Linux's include/linux/xarray.h.
enum { kInternal = 2, kTagMask = 3, kLastSpecialEntry = 4096 };

// Whatever the tree has led to, it counts only if it names this file and this page. So a hole, a
// swap entry, or a tree that is laid out in another way passes no page.
static int count_in(struct folio* folio, struct address_space* mapping, __u64 page) {
  // One load takes both. A mapping gets its reference first, and drops it last, so a concurrent
  // fault or unmapping can only raise the result.
  union {
    __u64 both;
    int each[2];
  } counts;
  if (bpf_core_field_offset(folio->_mapcount) % sizeof counts != 0 ||
      bpf_core_field_offset(folio->_refcount) !=
          bpf_core_field_offset(folio->_mapcount) + sizeof(int) ||
      bpf_core_read(&counts, sizeof counts, &folio->_mapcount) != 0 ||
      BPF_CORE_READ(folio, mapping) != mapping || BPF_CORE_READ(folio, index) != page) {
    return kUnknown;
  }
  const int mappings = counts.each[0] + 1;
  return counts.each[1] - mappings - 1;  // The file has one.
}

// It is global so that the kernel verifies it once, and not for each call.
__noinline int count_at(__u64 mapping_address, __u64 page) {
  struct address_space* mapping = (struct address_space*)mapping_address;
  __u64 entry = 0;
  if (BPF_CORE_READ_INTO(&entry, mapping, i_pages.xa_head) != 0) return kUnknown;
  __u64 index = page;  // Within `entry`.
  for (int level = 0; level <= kMaxLevels; ++level) {
    if ((entry & kTagMask) != kInternal) return count_in((struct folio*)entry, mapping, page);
    struct xa_node* node = (struct xa_node*)(entry - kInternal);
    unsigned char shift = 0;
    if (entry <= kLastSpecialEntry || bpf_core_field_size(node->slots) != kSlots * sizeof entry ||
        bpf_core_read(&shift, sizeof shift, &node->shift) != 0) {
      return kUnknown;
    }
    const __u64 slot = index >> shift;
    if (slot >= kSlots) return kUnknown;  // The tree ends before it.
    void** slots = __builtin_preserve_access_index(&node->slots[0]);
    if (bpf_probe_read_kernel(&entry, sizeof entry, slots + slot) != 0) return kUnknown;
    index -= slot << shift;
  }
  return kUnknown;
}

// The arguments are an open descriptor of a memfd, how many pages follow, and their numbers. The
// result has four bits for each, the first page's lowest: zero if nothing is known, or else one
// more than its count, up to 15.
SEC("raw_tp")
int count_other_references(struct bpf_raw_tracepoint_args* call) {
  struct task_struct* caller = (struct task_struct*)bpf_get_current_task();
  struct file** files = BPF_CORE_READ(caller, files, fdt, fd);
  struct file* file = 0;
  struct address_space* mapping = 0;
  if (bpf_probe_read_kernel(&file, sizeof file, files + call->args[0]) != 0 ||
      BPF_CORE_READ_INTO(&mapping, file, f_mapping) != 0) {
    return 0;
  }
  __u32 result = 0;
#pragma unroll
  for (int i = 0; i < kPagesPerCall; ++i) {
    if (i >= call->args[1]) break;
    const int count = count_at((__u64)mapping, call->args[2 + i]);
    if (count >= 0) result |= (count < kMaxCount ? count + 1U : kMaxCount + 1U) << 4 * i;
  }
  return result;
}

// Linux lets only a program with such terms read its memory.
char terms[] SEC("license") = "Dual MIT/GPL";
