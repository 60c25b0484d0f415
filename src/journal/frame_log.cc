#include "journal/frame_log.h"

#include <algorithm>
#include <span>

#include "base/rare_path.h"
#include "journal/superblock.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

ExtentPair next_extents_of(const Frame& frame) {
  return {ExtentId{frame.next_extents[0]}, ExtentId{frame.next_extents[1]}};
}

// It carries the number of the commit before `end`, so no replay takes it for part of the next one.
Frame end_marker_at(LogPosition end) {
  return {.commit = end.commit - 1, .previous = end.previous};
}

}  // namespace

uint64_t FrameLog::region_offset(ExtentPair extents, size_t copy) const {
  return extents_.offset_of(extents[copy]) + (extents[0] == extents[1] ? copy * region_bytes() : 0);
}

// Adds both copies of the frame to `writes`, and moves `position` past it. The frames of one commit
// in one region make one write.
void FrameLog::place(const Frame& frame, ByteView encoded, LogPosition& position,
                     std::vector<NvmWrite>& writes) const {
  if (writes.empty() || position.offset == 0) {
    for (const size_t copy : {0, 1}) {
      writes.emplace_back(region_offset(position.extents, copy) + position.offset);
    }
  }
  for (NvmWrite& write : std::span(writes).last(2)) write.data.edit() += encoded;
  advance(frame, encoded, position);
}

void FrameLog::advance(const Frame& frame, ByteView encoded, LogPosition& position) const {
  position.offset += kSectorSize;
  position.previous = link_to(encoded);
  position.commit += frame.ends_commit ? 1 : 0;
  if (position.offset == region_bytes()) {
    position.extents = next_extents_of(frame);
    position.offset = 0;
  }
}

void FrameLog::start_at(LogPosition start, uint64_t key) {
  key_ = key;
  extend_to(start.extents);
  end_ = start;
  last_block_.assign(start.offset % kBlockSize, '\0');
}

Task<Result<std::optional<FrameLog::Entry>>> FrameLog::read(LogPosition position) {
  Entry entry{.end = position};
  Bytes payload;
  while (entry.end.commit == position.commit) {
    if (loaded_ != entry.end.extents) {
      if (const auto loaded = co_await load(entry.end); !loaded) co_return fail(loaded);
    }
    if (payload.empty()) end_is_marked_ = has_end_marker(position);
    std::optional<Frame> frame = read_frame(entry);
    if (!frame) {
      auto again = co_await read_frame_again(entry);
      if (!again) co_return fail(again);
      frame = std::move(*again);
    }
    if (!frame) {
      end_is_marked_ |= payload.empty() && has_end_marker(position);
      co_return std::nullopt;
    }
    payload += frame->payload;
    if (entry.end.offset == 0) entry.added.push_back(entry.end.extents);
  }
  ensure(entry.commit.ParseFromString(payload), "frames with right checksums hold a commit");
  co_return entry;
}

// Takes the entry's next frame from the first copy that has it.
std::optional<Frame> FrameLog::read_frame(Entry& entry) {
  const uint64_t offset = last_sought_ = entry.end.offset;
  for (const Region& source : regions_) {
    const ByteView encoded = ByteView(source.read.bytes).substr(offset, kSectorSize);
    if (auto frame = take_frame(encoded, entry)) return frame;
  }
  unreadable_copies_at_end_ = std::ranges::count_if(regions_, [&](const Region& region) {
    return std::ranges::binary_search(region.read.unreadable, region.offset + offset);
  });
  return {};
}

// Either copy may have been misread. And if the device has lost both, the cache may still have one.
Task<Result<std::optional<Frame>>> FrameLog::read_frame_again(Entry& entry) {
  const uint64_t offset = entry.end.offset;
  const auto is_marked = [&](const Region& it) { return has_end_marker(it, entry.end); };
  if (std::ranges::all_of(regions_, is_marked)) co_return std::nullopt;
  for (Region& region : regions_) {
    auto rest = co_await salvage_twice(nvm_, region.offset + offset, region_bytes() - offset);
    if (!rest) co_return fail(rest);
    region.read.bytes.replace(offset, rest->bytes.size(), rest->bytes);
    region.read.unreadable = std::move(rest->unreadable);
  }
  if (auto frame = read_frame(entry)) co_return frame;
  for (const Region& region : regions_) {
    const Result<Bytes> cached = co_await nvm_.read(region.offset + offset, kSectorSize);
    if (auto frame = cached ? take_frame(*cached, entry) : std::nullopt) co_return frame;
  }
  co_return std::nullopt;
}

// If this is the entry's next frame, it joins the entry, and both copies.
std::optional<Frame> FrameLog::take_frame(ByteView encoded, Entry& entry) {
  std::optional<Frame> frame = decode_frame(encoded, key_);
  if (!frame || !belongs_at(*frame, entry.end)) return {};
  const uint64_t offset = entry.end.offset;
  mend(offset, encoded);
  for (Region& region : regions_) {
    const bool ends_block = (offset + kSectorSize) % kBlockSize == 0;
    if (ends_block && region.bad_blocks.erase(block_of(offset)) > 0)
      add_repair(region, block_of(offset), frame->commit);
  }
  last_commit_seen_ = frame->commit;
  place(*frame, encoded, entry.end, entry.frames);
  return frame;
}

// Gives both copies this frame, in memory.
void FrameLog::mend(uint64_t offset, ByteView encoded) {
  for (Region& region : regions_) {
    if (region.read.bytes.compare(offset, kSectorSize, encoded) == 0) continue;
    region.read.bytes.replace(offset, kSectorSize, encoded);
    region.bad_blocks.insert(block_of(offset));
  }
}

void FrameLog::add_repair(const Region& region, uint64_t block, uint64_t commit) {
  repairs_.push_back(
      {{region.offset + block, region.read.bytes.substr(block, kBlockSize)}, commit});
}

bool FrameLog::belongs_at(const Frame& frame, LogPosition position) const {
  return frame.commit == position.commit && frame.previous == position.previous &&
         std::ranges::max(frame.next_extents) < extents_.count();
}

bool FrameLog::has_end_marker(const Region& region, LogPosition position) const {
  const ByteView sector = ByteView(region.read.bytes).substr(position.offset, kSectorSize);
  return decode_frame(sector, key_) == end_marker_at(position);
}

// One copy is enough: had the next commit been synced, it would have overwritten both.
bool FrameLog::has_end_marker(LogPosition position) const {
  return std::ranges::any_of(regions_,
                             [&](const Region& it) { return has_end_marker(it, position); });
}

// Reading begins within a region only at end(). The earlier frames of that block are not checked
// again, so a repair takes them from memory. Zeros there stand for what precedes the log's start.
Task<Result<>> FrameLog::load(LogPosition position) {
  unload();
  const uint64_t first_block = block_of(position.offset);
  for (const size_t copy : {0, 1}) {
    Region& region = regions_[copy];
    region.offset = region_offset(position.extents, copy);
    auto read = co_await read_region(region.offset);
    if (!read) co_return fail(read);
    region.read = std::move(*read);
    for (const uint64_t sector : region.read.unreadable) {
      if (sector - region.offset >= first_block)
        region.bad_blocks.insert(block_of(sector - region.offset));
    }
  }
  for (uint64_t at = first_block; at < position.offset; at += kSectorSize) {
    const ByteView known = ByteView(last_block_).substr(at - first_block, kSectorSize);
    if (decode_frame(known, key_)) mend(at, known);
  }
  loaded_ = position.extents;
  read_ahead();
  co_return {};
}

Task<Result<Salvaged>> FrameLog::read_region(uint64_t offset) {
  if (auto ahead = reads_ahead_.extract(offset)) {
    if (auto bytes = co_await std::move(ahead.mapped())) co_return Salvaged{std::move(*bytes)};
  }
  co_return co_await salvage_twice(nvm_, offset, region_bytes());
}

// The last frame of a region names the next extents. If it is a stale one, a read is wasted.
void FrameLog::read_ahead() {
  reads_ahead_.clear();
  const ByteView sector = ByteView(regions_[0].read.bytes).substr(region_bytes() - kSectorSize);
  const auto frame = decode_frame(sector, key_);
  if (!frame || frame->commit < last_commit_seen_ ||
      std::ranges::max(frame->next_extents) >= extents_.count())
    return;
  for (const size_t copy : {0, 1}) {
    const uint64_t offset = region_offset(next_extents_of(*frame), copy);
    reads_ahead_.emplace(offset, nvm_.read_uncached(offset, region_bytes()));
  }
}

void FrameLog::unload() {
  for (const Region& region : std::exchange(regions_, {})) {
    for (const uint64_t block : region.bad_blocks) add_repair(region, block, UINT64_MAX);
  }
  loaded_.reset();
}

uint64_t FrameLog::commits_proved_durable() const {
  uint64_t latest = std::max<uint64_t>(last_commit_seen_, 1);
  for (const Region& region : regions_) {
    for (uint64_t at = last_sought_; at < region_bytes(); at += kSectorSize) {
      const auto frame = decode_frame(ByteView(region.read.bytes).substr(at, kSectorSize), key_);
      if (frame) latest = std::max(latest, frame->commit);
    }
  }
  return latest - 1;
}

void FrameLog::end_reading() {
  unload();
  reads_ahead_.clear();
}

// A block before end() never changes again, so its repair stays right until the log is trimmed.
void FrameLog::pause_reading() {
  end_reading();
  std::erase_if(repairs_, [this](const Repair& it) { return it.commit >= end_.commit; });
}

std::vector<NvmWrite> FrameLog::take_repairs() {
  std::vector<NvmWrite> blocks;
  for (Repair& repair : std::exchange(repairs_, {})) {
    rare_path<"journal: one copy is repaired from the other">();
    blocks.push_back(std::move(repair.block));
  }
  return blocks;
}

Task<bool> FrameLog::check_frames(LogPosition& position, uint64_t last_commit) const {
  const uint64_t length = std::min(tuning::kLogScrubStepBytes, region_bytes() - position.offset);
  std::array<Salvaged, 2> copies;
  for (const size_t copy : {0, 1}) {
    const uint64_t offset = region_offset(position.extents, copy) + position.offset;
    copies[copy] = co_await salvage(nvm_, offset, length, &Nvm::read_uncached);
  }
  for (uint64_t at = 0; at < length && position.commit <= last_commit; at += kSectorSize) {
    const ByteView encoded = ByteView(copies[0].bytes).substr(at, kSectorSize);
    const std::optional<Frame> frame = decode_frame(encoded, key_);
    if (!frame || !belongs_at(*frame, position) ||
        copies[1].bytes.compare(at, kSectorSize, encoded) != 0)
      co_return false;
    advance(*frame, encoded, position);
  }
  co_return true;
}

Task<bool> FrameLog::is_readable_at(LogPosition position) const {
  for (const size_t copy : {0, 1}) {
    const uint64_t offset = region_offset(position.extents, copy) + position.offset;
    if (!co_await nvm_.read_uncached(offset, kSectorSize)) co_return false;
  }
  co_return true;
}

void FrameLog::accept(const Entry& entry) {
  for (const ExtentPair extents : entry.added) extend_to(extents);
  end_ = entry.end;
  note_frames(entry.frames);
}

// They end at `end_`. If they lie in several regions, the last write starts at a block's start.
void FrameLog::note_frames(const std::vector<NvmWrite>& frames) {
  const ByteView last = frames.back().data;
  const size_t wanted = end_.offset % kBlockSize;
  if (last.size() < wanted) {
    last_block_ += last;
  } else {
    last_block_ = last.substr(last.size() - wanted);
  }
}

void FrameLog::extend_to(ExtentPair extents) {
  for (const ExtentId extent : extents) extents_.claim(extent);
  chain_.push_back(extents);
}

std::optional<ExtentPair> FrameLog::take_extents() {
  const auto first = extents_.take();
  const auto second = extents_per_step() == 1 ? first : extents_.take();
  if (!first || !second) return {};
  return chain_.emplace_back(ExtentPair{*first, *second});
}

Result<> FrameLog::append(const pb::Commit& commit, std::vector<NvmWrite>& writes,
                          std::vector<Surroundings>& surroundings) {
  const auto earlier = std::make_shared<const Bytes>(last_block_);
  for (const size_t copy : {0, 1})
    surroundings.push_back({region_offset(end_.extents, copy) + block_of(end_.offset), earlier});
  const Bytes payload = commit.SerializeAsString();
  std::vector<NvmWrite> frames;
  for (ByteView rest = payload; !rest.empty();) {
    Frame frame{.commit = end_.commit,
                .previous = end_.previous,
                .payload = Bytes(rest.substr(0, kFramePayloadBytes))};
    rest.remove_prefix(frame.payload.size());
    frame.ends_commit = rest.empty();
    if (end_.offset + kSectorSize == region_bytes()) {
      const auto next = take_extents();
      if (!next) return fail(Code::no_space, "the journal has no room left; give it more NVM");
      frame.next_extents = {std::to_underlying((*next)[0]), std::to_underlying((*next)[1])};
    }
    place(frame, encode_frame(frame, key_), end_, frames);
  }
  note_frames(frames);
  const Frame marker = end_marker_at(end_);
  LogPosition after_commit = end_;
  place(marker, encode_frame(marker, key_), after_commit, frames);
  std::ranges::move(frames, std::back_inserter(writes));
  return {};
}

std::vector<ExtentId> FrameLog::trim(LogPosition start) {
  std::vector<ExtentId> unused;
  for (; chain_.front() != start.extents; chain_.pop_front()) {
    std::ranges::unique_copy(chain_.front(), std::back_inserter(unused));
  }
  return unused;
}

// An extent may have been trimmed and used again, so its last place in the chain counts.
void FrameLog::forget_before(LogPosition start) {
  const auto first = std::find(chain_.rbegin(), chain_.rend(), start.extents);
  ensure(first != chain_.rend(), "the log starts within what has been replayed");
  chain_.erase(chain_.begin(), std::prev(first.base()));
  std::erase_if(repairs_, [&](const Repair& it) { return it.commit < start.commit; });
  extents_.unclaim_all();
  for (const ExtentPair extents : std::exchange(chain_, {})) extend_to(extents);
}

}  // namespace tierswap
