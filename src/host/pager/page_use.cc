#include "host/pager/page_use.h"

#include <fcntl.h>
#include <linux/kernel-page-flags.h>

#include <algorithm>
#include <map>

#include "attach/memfd.h"

namespace tierswap {
namespace {

constexpr uint64_t kIsMapped = uint64_t{1} << 63;
constexpr uint64_t kFrameMask = (uint64_t{1} << 55) - 1;

// Each of the three files is an array of words.
off_t offset_of(uint64_t word) { return static_cast<off_t>(word * sizeof(uint64_t)); }

uint64_t read_word(const Fd& file, uint64_t index) {
  uint64_t word = 0;
  std::ignore = ::pread(file.get(), &word, sizeof word, offset_of(index));
  return word;
}

uint64_t bit_of(uint64_t frame) { return uint64_t{1} << frame % 64; }

}  // namespace

PageUse::Files PageUse::Files::of(const Fd& process) {
  Fd bitmap(::open("/sys/kernel/mm/page_idle/bitmap", O_RDWR | O_CLOEXEC));
  Fd flags(bitmap ? ::open("/proc/kpageflags", O_RDONLY | O_CLOEXEC) : -1);
  return {Fd(::openat(process.get(), "pagemap", O_RDONLY | O_CLOEXEC)), std::move(bitmap),
          std::move(flags)};
}

PageUse::PageUse(Files files, uint64_t address, uint32_t pages)
    : files_(std::move(files)),
      address_(address),
      has_marks_(divide_up(pages, kPagesPerHugePage)) {}

// Reading a word makes the kernel walk the page tables of each of its 64 frames that is marked,
// whoever owns it. That is most of the cost, so no word is read twice.
std::vector<bool> PageUse::touched(PageRange pages) const {
  std::vector<bool> touched(pages.count);
  std::map<uint64_t, uint64_t> words;
  for (const auto [frame, index] : mapped_pages(pages)) {
    touched[index] = true;
    if (frame == 0 || !has_marks_[(pages.first + index) / kPagesPerHugePage]) continue;
    const auto [word, is_new] = words.try_emplace(frame / 64);
    if (is_new) word->second = read_word(files_.idle_bitmap, word->first);
    touched[index] = (word->second & bit_of(frame)) == 0;
  }
  return touched;
}

bool PageUse::mark_idle(PageRange pages, const std::vector<bool>& which) {
  std::map<uint64_t, uint64_t> words;
  for (const auto [frame, index] : mapped_pages(pages)) {
    if (frame == 0) return false;
    if (!which[index]) continue;
    words[frame / 64] |= bit_of(frame);
    has_marks_[(pages.first + index) / kPagesPerHugePage] = true;
  }
  return std::ranges::all_of(words, [this](const auto& word) {
    return ::pwrite(files_.idle_bitmap.get(), &word.second, sizeof word.second,
                    offset_of(word.first)) == sizeof word.second;
  });
}

// Only the first frame of a huge page has a mark, so it stands for the others. They would otherwise
// seem touched for ever, once khugepaged had collapsed their range.
std::vector<PageUse::MappedPage> PageUse::mapped_pages(PageRange pages) const {
  std::vector<uint64_t> entries(pages.count);
  std::ignore = ::pread(files_.page_table.get(), entries.data(), entries.size() * sizeof(uint64_t),
                        offset_of(address_ / kPageSize + pages.first));
  std::vector<MappedPage> mapped;
  std::map<uint64_t, bool> is_huge;  // By first frame.
  for (uint32_t index = 0; index < pages.count; ++index) {
    if ((entries[index] & kIsMapped) == 0) continue;
    uint64_t frame = has_accessed_bits() ? entries[index] & kFrameMask : 0;
    if (const uint64_t place = (pages.first + index) % kPagesPerHugePage;
        frame != 0 && frame % kPagesPerHugePage == place) {
      const auto [known, is_new] = is_huge.try_emplace(frame - place);
      if (is_new) known->second = is_in_huge_page(frame);
      if (known->second) frame -= place;
    }
    mapped.push_back({frame, index});
  }
  return mapped;
}

bool PageUse::is_in_huge_page(uint64_t frame) const {
  return (read_word(files_.frame_flags, frame) >> KPF_THP & 1) != 0;
}

}  // namespace tierswap
