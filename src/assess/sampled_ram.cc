#include "assess/sampled_ram.h"

#include <fcntl.h>
#include <fmt/core.h>
#include <linux/kernel-page-flags.h>
#include <linux/mman.h>
#include <sys/file.h>
#include <sys/syscall.h>
#include <sys/uio.h>

#include <algorithm>
#include <fstream>
#include <functional>
#include <sstream>

#include "assess/ram_blocks.h"
#include "attach/memfd.h"
#include "base/limits.h"
#include "base/size.h"
#include "io/linux/folder.h"

namespace tierswap {
namespace {

namespace fs = std::filesystem;

// With this many ranges, the standard error of a touched share is at most 3% of the resident RAM.
constexpr size_t kSampledRanges = 256;
// A split fails while anything else has a reference to the page, if only for a moment.
constexpr int kSplitAttempts = 3;

// See "Examining Process Page Tables" in Linux's admin guide.
constexpr uint64_t kIsPresent = uint64_t{1} << 63;
constexpr uint64_t kIsExclusive = uint64_t{1} << 56;
constexpr uint64_t kFrameMask = (uint64_t{1} << 55) - 1;
// A second mark turns a referenced page into an active one, and KVM marks it twice in one fault.
constexpr uint64_t kUsedFlags = 1 << KPF_REFERENCED | 1 << KPF_ACTIVE;

bool is_present(uint64_t entry) { return (entry & kIsPresent) != 0; }
// Linux 6.12 replaces a page of zeros by the shared one as it splits.
bool is_own(uint64_t entry) { return is_present(entry) && (entry & kIsExclusive) != 0; }
uint64_t less(uint64_t from, uint64_t part) { return from - std::min(from, part); }

void read_words(const Fd& file, uint64_t first, std::span<uint64_t> words) {
  std::ignore = ::pread(file.get(), words.data(), words.size_bytes(),
                        static_cast<off_t>(first * sizeof(uint64_t)));
}

// It stays that process's, even if its number is reused.
fs::path path_of(const Fd& folder) { return fmt::format("/proc/self/fd/{}", folder.get()); }

// For the errno of a call about a process.
std::unexpected<Error> cannot_examine() {
  if (errno == ESRCH || errno == ENOENT) return fail(Code::not_found, "it has ended");
  return fail_errno("cannot examine its process");
}

Result<bool> has_kvm(const fs::path& process) {
  const Result<std::vector<fs::path>> files = list_folder(process / "fd");
  if (!files) return fail(files);
  std::error_code closed;
  return std::ranges::any_of(*files, [&](const fs::path& fd) {
    return fs::read_symlink(fd, closed) == "anon_inode:kvm-vm";
  });
}

// QEMU marks the mappings of its RAM and its devices' memory, and no others, with MADV_DONTFORK.
Result<std::vector<MappedBlock>> read_large_blocks(const fs::path& process) {
  std::ifstream smaps(process / "smaps");
  if (!smaps) return cannot_examine();
  std::vector<MappedBlock> blocks;
  MappedBlock one;
  for (std::string line; std::getline(smaps, line);) {
    std::istringstream words(line);
    std::string key;
    words >> key;
    if (!key.ends_with(':')) {
      std::string access;
      std::string skipped;
      uint64_t inode = 0;
      words >> access >> skipped >> skipped >> inode;
      char* dash = nullptr;
      const uint64_t first = std::strtoull(key.c_str(), &dash, 16);
      one = {.first = first,
             .end = std::strtoull(dash + 1, nullptr, 16),
             .is_anonymous = access == "rw-p" && inode == 0};
    } else if (key != "VmFlags:") {
      uint64_t kib = 0;
      words >> kib;
      if (key == "Rss:") one.resident = kib * kKiB / kPageSize;
      if (key == "Referenced:") one.referenced = kib * kKiB / kPageSize;
      if (key == "Swap:") one.swapped = kib * kKiB / kPageSize;
    } else if (line.contains(" dc") && one.bytes() > kLargestOtherBlock) {
      one.is_unreserved = line.contains(" nr");
      one.is_locked = line.contains(" lo");
      blocks.push_back(one);
    }
  }
  if (one.end == 0) return fail(Code::not_found, "it has ended");
  return blocks;
}

bool is_set(const char* module_parameter) {
  std::string value;
  std::ifstream(fs::path("/sys/module") / module_parameter) >> value;
  return value == "Y" || value == "1";
}

// KVM's other MMU maps and marks up to seven neighbours of each page that faults.
bool kvm_maps_single_pages() {
  return is_set("kvm/parameters/tdp_mmu") &&
         (is_set("kvm_intel/parameters/ept") || is_set("kvm_amd/parameters/npt"));
}

}  // namespace

Result<std::unique_ptr<SampledRam>> SampledRam::open(pid_t process,
                                                     std::vector<uint64_t> device_blocks) {
  std::unique_ptr<SampledRam> ram(new SampledRam);
  ram->device_blocks_ = std::move(device_blocks);
  ram->process_ = Fd(static_cast<int>(::syscall(SYS_pidfd_open, process, 0)));
  if (!ram->process_) return cannot_examine();
  ram->folder_ = Fd(::open(fmt::format("/proc/{}", process).c_str(), O_RDONLY | O_CLOEXEC));
  if (!ram->folder_) return cannot_examine();
  if (::flock(ram->folder_.get(), LOCK_EX | LOCK_NB) != 0)
    return fail(Code::conflict, "another `tierswap assess` is watching it");
  ram->page_table_ = Fd(::openat(ram->folder_.get(), "pagemap", O_RDONLY | O_CLOEXEC));
  if (!ram->page_table_) return fail_errno("cannot read its page table");
  ram->frame_flags_ = Fd(::open("/proc/kpageflags", O_RDONLY | O_CLOEXEC));
  if (!ram->frame_flags_) return fail_errno("cannot read /proc/kpageflags");
  const Result<bool> kvm = has_kvm(path_of(ram->folder_));
  if (!kvm) return fail(kvm);
  ram->has_kvm_ = *kvm;
  if (ram->has_kvm_ && !kvm_maps_single_pages()) {
    return fail(Code::invalid,
                "this machine's KVM lacks nested paging or `tdp_mmu`, and so marks pages that the "
                "guest has not touched");
  }
  return ram;
}

Result<SampledRam::Mappings> SampledRam::read_mappings() const {
  Result<std::vector<MappedBlock>> blocks = read_large_blocks(path_of(folder_));
  if (blocks) blocks = ram_among(std::move(*blocks), device_blocks_);
  if (!blocks) return fail(blocks);
  Mappings all;
  for (const MappedBlock& block : *blocks) {
    all.spans.emplace_back(block.first, block.end);
    all.resident += block.resident;
    all.referenced += block.referenced;
    all.swapped += block.swapped;
    all.mapped += block.bytes() / kPageSize;
  }
  return all;
}

std::vector<uint64_t> SampledRam::page_table(uint64_t address) const {
  std::vector<uint64_t> entries(kPagesPerHugePage);
  read_words(page_table_, address / kPageSize, entries);
  return entries;
}

// The parts of a split page stay side by side, so this is usually one read.
std::vector<uint64_t> SampledRam::flags_of(const std::vector<uint64_t>& entries) const {
  std::vector<uint64_t> flags(entries.size());
  for (size_t first = 0, end = 1; first < entries.size(); first = end++) {
    if (!is_own(entries[first])) continue;
    while (end < entries.size() && entries[end] == entries[end - 1] + 1) ++end;
    read_words(frame_flags_, entries[first] & kFrameMask,
               std::span(flags).subspan(first, end - first));
  }
  return flags;
}

bool SampledRam::is_huge(uint64_t address) const {
  std::vector<uint64_t> entry(1);
  read_words(page_table_, address / kPageSize, entry);
  return (flags_of(entry)[0] >> KPF_THP & 1) != 0;
}

bool SampledRam::advise(uint64_t address, uint64_t bytes, int advice) const {
  const iovec part{reinterpret_cast<void*>(address), bytes};  // NOLINT(performance-no-int-to-ptr)
  return ::syscall(SYS_process_madvise, process_.get(), &part, 1, advice, 0) >= 0;
}

// Linux splits a huge page of which only a part is called cold.
bool SampledRam::split(uint64_t address) const {
  for (int attempt = 0; attempt < kSplitAttempts; ++attempt) {
    if (advise(address, kPageSize, MADV_COLD) && !is_huge(address)) return true;
  }
  return false;
}

// The split itself may mark every part, so they are called cold after it. What the guest touches in
// those few microseconds stays mapped in KVM, and is missed.
bool SampledRam::make_idle(uint64_t address) const {
  return split(address) && advise(address, kHugePageSize, MADV_COLD);
}

// The flags of a page that has just been rejoined say nothing of its parts.
void SampledRam::note_touches(Range& range, const std::vector<uint64_t>& entries) const {
  const std::vector<uint64_t> flags = flags_of(entries);
  for (size_t page = 0; page < flags.size(); ++page) {
    if ((flags[page] & kUsedFlags) != 0 && (flags[page] >> KPF_THP & 1) == 0)
      range.touched.set(page);
  }
}

// One at random from each of equal parts, since neighbours tend to be alike.
std::vector<uint64_t> SampledRam::choose(const std::vector<uint64_t>& ranges) {
  const size_t count = std::min(ranges.size(), kSampledRanges);
  std::vector<uint64_t> chosen;
  for (size_t part = 0; part < count; ++part) {
    std::uniform_int_distribution<size_t> place(part * ranges.size() / count,
                                                (part + 1) * ranges.size() / count - 1);
    chosen.push_back(ranges[place(random_)]);
  }
  return chosen;
}

Result<SampledRam::Reading> SampledRam::begin() {
  restore();
  Result<Mappings> ram = read_mappings();
  if (!ram) return fail(ram);
  std::vector<uint64_t> whole;
  for (const auto& [first, end] : ram->spans) {
    for (uint64_t at = round_up(first, kHugePageSize); at + kHugePageSize <= end;
         at += kHugePageSize) {
      const std::vector<uint64_t> entries = page_table(at);
      if (!std::ranges::all_of(entries, is_own)) continue;
      if ((entries[0] & kFrameMask) == 0)
        return fail(Code::invalid, "Linux shows its frames only with CAP_SYS_ADMIN");
      whole.push_back(at);
    }
  }
  represented_ = whole.size() * kPagesPerHugePage;

  // Only the split of a huge page makes KVM drop these mappings and no others.
  const std::vector<uint64_t> chosen = choose(whole);
  Result<> refusal = fail(Code::io, "Linux does not split its huge pages, which may be pinned");
  for (const uint64_t address : chosen) {
    const Range range{address, is_huge(address)};
    if (advise(address, kHugePageSize, MADV_COLLAPSE)) {
      sample_.push_back(range);
    } else {
      refusal = fail_errno("cannot put its RAM into huge pages");
    }
  }
  if (ram = read_mappings(); !ram) return fail(ram);
  unreferenced_elsewhere_ = less(ram->resident, ram->referenced);
  std::erase_if(sample_, [this](const Range& range) { return !make_idle(range.address); });
  if (sample_.size() < chosen.size() - chosen.size() / 4) return fail(refusal);
  const uint64_t sampled = sample_.size() * kPagesPerHugePage;
  return Reading{sampled, sampled, 0, represented_, ram->resident, ram->swapped, ram->mapped};
}

Result<SampledRam::Reading> SampledRam::read() {
  Reading reading{.sampled = sample_.size() * kPagesPerHugePage, .represented = represented_};
  uint64_t frameless = 0;
  uint64_t unflagged = 0;
  for (Range& range : sample_) {
    // Where each page's touch is remembered, a range that khugepaged has rejoined can go on. Only
    // its touches since the last reading are lost.
    if (is_huge(range.address) && !(has_kvm_ && make_idle(range.address))) continue;
    const std::vector<uint64_t> entries = page_table(range.address);
    frameless += std::ranges::count_if(entries, std::not_fn(is_own));
    if (has_kvm_) note_touches(range, entries);
    unflagged += kPagesPerHugePage - range.touched.count();
  }
  const Result<Mappings> ram = read_mappings();
  if (!ram) return fail(ram);
  // Counted last, so that a range which is rejoined during this reading shows in it.
  for (const Range& range : sample_) reading.rejoined += is_huge(range.address) * kPagesPerHugePage;
  reading.idle = has_kvm_
                     ? unflagged
                     : frameless + less(ram->resident, ram->referenced + unreferenced_elsewhere_);
  reading.resident = ram->resident + frameless;
  reading.swapped = ram->swapped;
  reading.mapped = ram->mapped;
  return reading;
}

// A range that was small is split again, since only the collapse sets all of its accessed bits. One
// with pages that the guest has given back, or that Linux has swapped out, would take memory.
void SampledRam::restore() {
  for (const Range& range : std::exchange(sample_, {})) {
    if (!std::ranges::all_of(page_table(range.address), is_present)) continue;
    if (advise(range.address, kHugePageSize, MADV_COLLAPSE) && !range.was_huge)
      split(range.address);
  }
}

}  // namespace tierswap
