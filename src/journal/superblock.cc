#include "journal/superblock.h"

#include <fmt/format.h>

#include <set>

#include "format/checksum.h"
#include "format/plain.h"
#include "journal/extents.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

constexpr std::array<char, 8> kMagic = {'t', 'i', 'e', 'r', 's', 'w', 'a', 'p'};

constexpr ByteView kStartText = "tierswap has started here";

struct Header {
  std::array<char, 8> magic;
  uint64_t length;
  uint64_t checksum;
};

std::array<uint64_t, 3> offsets_on(uint64_t disk_bytes) {
  return {0, kBlockSize, (std::max<uint64_t>(disk_bytes / kBlockSize, 1) - 1) * kBlockSize};
}

std::optional<pb::Superblock> decode(ByteView sector) {
  const auto header = load<Header>(sector);
  const Bytes body(sector.substr(sizeof(Header), header.length));
  pb::Superblock superblock;
  if (header.magic != kMagic || header.checksum != checksum(body)) return {};
  if (!superblock.ParseFromString(body)) return {};
  superblock.clear_sent();
  return superblock;
}

Result<> compare(const pb::Superblock& found, const pb::Superblock& expected, bool may_grow) {
  if (found.format() < kOldestDiskFormat || found.format() > kDiskFormat) {
    return refuse_other_version(
        fmt::format("the data is in format {} and this version reads formats {} to {}",
                    found.format(), kOldestDiskFormat, kDiskFormat));
  }
  if (!pb::Superblock::GetReflection()->GetUnknownFields(found).empty())
    return refuse_other_version("the superblock has a field that this version does not know");
  if (found.label() != expected.label()) {
    return fail(Code::conflict,
                fmt::format("the data belongs to {}, not to {}; give this node a folder of its own",
                            found.label(), expected.label()));
  }
  if (may_grow && found.disk_bytes() <= expected.disk_bytes()) {
    if (expected.extent_bytes() <= tuning::kMaxExtentShortfall * found.extent_bytes()) return {};
    return fail(Code::invalid,
                fmt::format("the NVM's extents are too small for it to grow this far; choose a "
                            "size nearer to its {} bytes",
                            found.disk_bytes()));
  }
  if (found.disk_bytes() != expected.disk_bytes() ||
      found.extent_bytes() != expected.extent_bytes()) {
    return fail(Code::invalid, fmt::format("the NVM was laid out for {} bytes; set that size again",
                                           found.disk_bytes()));
  }
  return {};
}

std::unexpected<Error> refuse_short_disk(std::string_view finding) {
  return fail(
      Code::invalid,
      fmt::format(
          "the NVM file is cut short: {}. Nothing on it has been "
          "changed. If it is a copy, finish that, and start again. Or empty the data "
          "folder to go on without it: a host then loses every page that is not in the pool",
          finding));
}

// A new disk is all zeros, though it too may have one bad block. This is only a second check, for a
// new file that a used one was copied over. Extents are first used in order, so it takes a sample
// at each power of two.
//
// The blocks that it cannot read are added to `unreadable_blocks`.
Task<bool> looks_blank(Nvm& nvm, std::set<uint64_t>& unreadable_blocks) {
  std::set<uint64_t> odd_blocks = unreadable_blocks;
  constexpr uint64_t kSampleBytes = 64 * kKiB;
  const uint64_t end = offsets_on(nvm.size()).back();
  for (uint64_t start = 0; start < end && odd_blocks.size() <= 1;
       start = std::max(2 * start, kSampleBytes)) {
    Salvaged sample =
        co_await salvage(nvm, start, std::min(kSampleBytes, end - start), &Nvm::read_uncached);
    for (const uint64_t sector : sample.unreadable) {
      odd_blocks.insert(sector / kBlockSize);
      unreadable_blocks.insert(sector / kBlockSize);
    }
    for (uint64_t at = 0; at < sample.bytes.size(); at += kBlockSize) {
      // Up to 0.2.0 a mark followed each superblock, and a first start may have left only those.
      if (start + at <= kBlockSize &&
          ByteView(sample.bytes).substr(at + kSectorSize).starts_with(kStartText))
        sample.bytes.replace(at + kSectorSize, kSectorSize, kSectorSize, '\0');
      if (ByteView(sample.bytes).substr(at, kBlockSize).find_first_not_of('\0') != Bytes::npos) {
        odd_blocks.insert((start + at) / kBlockSize);
      }
    }
  }
  co_return odd_blocks.size() <= 1;
}

// It may have been misread. And if the device has lost it, the cache may still have it.
Task<std::optional<pb::Superblock>> read_copy(Nvm& nvm, uint64_t offset,
                                              std::set<uint64_t>& unreadable_blocks) {
  for (const auto read : {&Nvm::read_uncached, &Nvm::read_uncached, &Nvm::read}) {
    const Salvaged sector = co_await salvage(nvm, offset, kSectorSize, read);
    if (!sector.unreadable.empty()) unreadable_blocks.insert(offset / kBlockSize);
    if (auto copy = decode(sector.bytes)) co_return copy;
  }
  co_return std::nullopt;
}

// Release 0.2.0 could give the first superblocks a new size while the new end was unwritten. The
// last bytes that are not zeros are then the superblock of the former end. If that has every
// commit, nothing has been put behind it.
Task<bool> has_only_just_grown(Nvm& nvm, const pb::Superblock& newest) {
  for (uint64_t end = offsets_on(newest.disk_bytes()).back(), start = 0; end > 0; end = start) {
    start = end - std::min(end, kMiB);
    if (nvm.has_hole_at(start)) continue;
    const Bytes piece = (co_await salvage(nvm, start, end - start, &Nvm::read_uncached)).bytes;
    const size_t last_byte = piece.find_last_not_of('\0');
    if (last_byte == Bytes::npos) continue;
    const uint64_t block = last_byte - last_byte % kBlockSize;
    const auto former = decode(ByteView(piece).substr(block, kSectorSize));
    if (!former || offsets_on(former->disk_bytes()).back() != start + block) break;
    co_return former->frame_key() == newest.frame_key() &&
        former->durable_commits() == newest.durable_commits();
  }
  co_return false;
}

}  // namespace

Task<Result<std::optional<pb::Superblock>>> read_superblock(Nvm& nvm, pb::Superblock expected,
                                                            bool may_grow) {
  std::optional<pb::Superblock> newest;
  std::set<uint64_t> unreadable_blocks;
  for (const uint64_t offset : offsets_on(nvm.found_size())) {
    const auto copy = co_await read_copy(nvm, offset, unreadable_blocks);
    if (!copy) continue;
    if (const auto same = compare(*copy, expected, may_grow); !same) co_return fail(same);
    if (!newest || copy->generation() > newest->generation()) newest = copy;
  }
  const uint64_t whole_bytes = newest ? newest->disk_bytes() : nvm.size();
  if (nvm.found_size() < whole_bytes) {
    if (!newest && !unreadable_blocks.empty()) co_return refuse_unreadable_disk();
    co_return refuse_short_disk(
        fmt::format("it has {} of {} bytes", nvm.found_size(), whole_bytes));
  }
  // The last block holds only a superblock, so a file that lacks just that one is whole.
  const uint64_t last = offsets_on(whole_bytes).back();
  if (!nvm.is_new() && nvm.has_hole_at(last) && nvm.has_hole_at(last - kBlockSize) &&
      !(newest && co_await has_only_just_grown(nvm, *newest)))
    co_return refuse_short_disk("its end was never written");
  if (newest) co_return newest;
  for (int look = 0; look < 2 && nvm.is_new(); ++look) {  // The first may be a misread.
    if (co_await looks_blank(nvm, unreadable_blocks)) co_return std::nullopt;
  }
  const bool readable = unreadable_blocks.empty() && co_await answers_reads(nvm);
  co_return readable ? refuse_damaged_disk("it has been used, but no superblock is left")
                     : refuse_unreadable_disk();
}

Task<bool> answers_reads(Nvm& nvm) {
  for (const uint64_t offset : offsets_on(nvm.found_size())) {
    if (co_await nvm.read_uncached(offset, kSectorSize)) co_return true;
  }
  co_return false;
}

Task<bool> has_every_superblock(Nvm& nvm) {
  for (const uint64_t offset : offsets_on(nvm.size())) {
    const Result<Bytes> sector = co_await nvm.read_uncached(offset, kSectorSize);
    if (!sector || !decode(*sector)) co_return false;
  }
  co_return true;
}

Task<Result<>> check_still_there(Nvm& nvm, std::vector<NvmWrite> marks, uint64_t commits) {
  bool has_mark = marks.empty();
  bool has_read_marks = true;
  for (const auto& [offset, mark] : marks) {
    if (has_mark) break;
    const Result<Bytes> read = co_await nvm.read_uncached(offset, mark.size());
    has_mark = read == mark.view();
    has_read_marks &= read.has_value();
  }
  bool has_read_superblocks = true;
  for (const uint64_t offset : offsets_on(nvm.size())) {
    const Result<Bytes> sector = co_await nvm.read_uncached(offset, kSectorSize);
    has_read_superblocks &= sector.has_value();
    const auto copy = sector && has_mark ? decode(*sector) : std::nullopt;
    if (copy && (commits == 0 || copy->commit_limit() > commits)) co_return nvm.still_exists();
  }
  if (!(has_mark ? has_read_superblocks : has_read_marks))
    co_return fail(Code::io, "this host's disk fails its reads");
  co_return fail(Code::lost,
                 "this host's disk has lost all of its superblocks since its start, or gone back");
}

// A sector that fails both before and after the device has answered has not just met an outage.
Task<Result<Salvaged>> salvage_twice(Nvm& nvm, uint64_t offset, uint64_t length) {
  Salvaged read = co_await salvage(nvm, offset, length, &Nvm::read_uncached);
  if (read.unreadable.empty()) co_return read;
  if (!co_await answers_reads(nvm)) co_return refuse_unreadable_disk();
  for (const uint64_t sector : std::exchange(read.unreadable, {})) {
    if (const auto again = co_await nvm.read_uncached(sector, kSectorSize)) {
      read.bytes.replace(sector - offset, kSectorSize, *again);
    } else {
      read.unreadable.push_back(sector);
    }
  }
  co_return read;
}

std::vector<NvmWrite> superblock_writes(const pb::Superblock& superblock, uint64_t length) {
  const Bytes body = superblock.SerializeAsString();
  Bytes copy = Bytes(view_of(Header{kMagic, body.size(), checksum(body)})) + body;
  ensure(copy.size() <= kSectorSize, "a superblock fits one sector, so it is never torn");
  copy.resize(length);
  std::vector<NvmWrite> writes;
  for (const uint64_t offset : offsets_on(superblock.disk_bytes()))
    writes.push_back({offset, copy});
  return writes;
}

Bytes start_mark(const pb::Superblock& at_start) {
  Bytes mark = fmt::format("{}{:016x}{:016x}", kStartText, checksum(at_start.label()),
                           at_start.generation());
  mark.resize(kBlockSize);
  return mark;
}

std::unexpected<Error> refuse_damaged_disk(std::string_view finding) {
  return fail(
      Code::corrupt,
      fmt::format("the NVM is damaged: {}. Nothing on it has been changed. If it is a device, "
                  "first see whether `nvm_device` still leads to this node's drive, since names "
                  "can move. Otherwise mend the device, and start again. Or empty the data folder, "
                  "and set any `nvm_device` to a blank drive, to go on without it: a host then "
                  "loses every page that is not in the pool, and a pool node every segment that "
                  "has no other copy",
                  finding));
}

std::unexpected<Error> refuse_other_version(std::string_view finding) {
  return fail(Code::invalid,
              fmt::format("{}. Nothing on the NVM has been changed; run the version that wrote it",
                          finding));
}

std::unexpected<Error> refuse_unreadable_disk() {
  return fail(Code::io,
              "the NVM cannot be read. Nothing on it has been changed. A read error may pass, so "
              "start again. If it stays, mend the device, or copy what is readable to another");
}

}  // namespace tierswap
