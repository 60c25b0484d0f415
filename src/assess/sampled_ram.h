// Learns which pages a running QEMU's guest touches, in a sample of its RAM. It needs root, and
// neither reads nor evicts a page. One thread uses it.
//
// The RAM is in huge pages, each with one accessed bit, and a KVM guest sets that bit in KVM's page
// tables, which neither clear_refs nor smaps looks at. Idle page tracking does, but Debian's
// kernels lack it. So a sample of huge pages is split, which makes KVM drop their mappings, and
// then marked as unused with MADV_COLD. The guest's next touch of each small page faults in KVM,
// which marks it as referenced or active in /proc/kpageflags. An emulated guest sets the accessed
// bits of QEMU's own page tables instead, and smaps has their sum. See journal/3080.
#pragma once

#include <sys/types.h>

#include <bitset>
#include <memory>
#include <random>
#include <vector>

#include "attach/memfd.h"
#include "io/linux/fd.h"

namespace tierswap {

class SampledRam {
 public:
  // All are numbers of pages.
  struct Reading {
    uint64_t sampled = 0;
    uint64_t idle = 0;      // Of the sample.
    uint64_t rejoined = 0;  // Of the sample: khugepaged has made them huge again, so none is idle.
    // The resident pages that the sample stands for. A range with holes or shared pages could be
    // made huge only with more memory, so its pages are not among them.
    uint64_t represented = 0;
    uint64_t resident = 0;
    uint64_t swapped = 0;  // By Linux.
    uint64_t mapped = 0;   // All of the RAM, with any large video memory.
  };

  // `device_blocks` is as for ram_among().
  static Result<std::unique_ptr<SampledRam>> open(pid_t process,
                                                  std::vector<uint64_t> device_blocks = {});
  ~SampledRam() { restore(); }

  // Takes a new sample. The reading is of that moment, so all of it is idle.
  Result<Reading> begin();
  Result<Reading> read();
  // Gives the sample the size of page that it had.
  void restore();

 private:
  struct Range {
    uint64_t address;
    bool was_huge;
    std::bitset<kPagesPerHugePage> touched{};  // Known only under KVM.
  };
  // The mappings that hold RAM, and their sums in pages.
  struct Mappings {
    std::vector<std::pair<uint64_t, uint64_t>> spans;
    uint64_t resident = 0;
    uint64_t referenced = 0;
    uint64_t swapped = 0;
    uint64_t mapped = 0;
  };

  SampledRam() = default;

  Result<Mappings> read_mappings() const;
  std::vector<uint64_t> page_table(uint64_t address) const;
  std::vector<uint64_t> flags_of(const std::vector<uint64_t>& entries) const;
  bool is_huge(uint64_t address) const;
  bool advise(uint64_t address, uint64_t bytes, int advice) const;
  bool split(uint64_t address) const;
  bool make_idle(uint64_t address) const;
  void note_touches(Range& range, const std::vector<uint64_t>& entries) const;
  std::vector<uint64_t> choose(const std::vector<uint64_t>& ranges);

  Fd process_;
  Fd folder_;
  Fd page_table_;
  Fd frame_flags_;
  std::vector<uint64_t> device_blocks_;
  bool has_kvm_ = false;
  std::mt19937_64 random_{std::random_device()()};
  std::vector<Range> sample_;
  uint64_t represented_ = 0;
  uint64_t unreferenced_elsewhere_ = 0;  // When the sample was taken.
};

}  // namespace tierswap
