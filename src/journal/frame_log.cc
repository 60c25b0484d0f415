#include "journal/frame_log.h"

#include <algorithm>

#include "format/frame.h"

namespace tierswap {

void FrameLog::start_at(LogPosition start) {
  extend_to(start.offset);
  end_ = start;
}

Task<std::optional<FrameLog::Entry>> FrameLog::read(LogPosition position) {
  Entry entry{.end = position};
  Bytes payload;
  for (bool whole = false; !whole;) {
    const ByteView disk = co_await read_ahead(entry.end.offset);
    uint64_t seed = entry.end.seed;
    const auto frame = decode_frame(disk, entry.end.seed);
    if (!frame || !extents_.contains(frame->next_offset)) co_return std::nullopt;
    entry.frames.push_back({entry.end.offset, encode_frame(*frame, seed)});
    entry.end.offset = frame->next_offset;
    payload += frame->payload;
    whole = frame->ends_commit;
  }
  if (!entry.commit.ParseFromString(payload)) co_return std::nullopt;
  co_return entry;
}

Task<ByteView> FrameLog::read_ahead(uint64_t offset) {
  last_frame_sought_ = offset;
  const ExtentId extent = extents_.at(offset);
  if (buffered_ != extent) {
    buffer_ = co_await salvage(nvm_, extents_.offset_of(extent), extents_.bytes());
    buffered_ = extent;
  }
  co_return ByteView(buffer_.bytes).substr(offset - extents_.offset_of(extent));
}

bool FrameLog::end_is_in_doubt() const {
  const auto may_be_in_frame = [this](uint64_t sector) {
    return last_frame_sought_ <= sector && sector < last_frame_sought_ + kMaxFrameBytes;
  };
  return std::ranges::count_if(buffer_.unreadable, may_be_in_frame) > 1;
}

void FrameLog::end_reading() {
  buffered_.reset();
  Bytes().swap(buffer_.bytes);
}

void FrameLog::accept(const Entry& entry) {
  for (const NvmWrite& frame : entry.frames) extend_to(frame.offset);
  start_at(entry.end);
}

void FrameLog::extend_to(uint64_t offset) {
  const ExtentId extent = extents_.at(offset);
  if (!chain_.empty() && chain_.back() == extent) return;
  extents_.claim(extent);
  chain_.push_back(extent);
}

Result<> FrameLog::append(const pb::Commit& commit, std::vector<NvmWrite>& writes) {
  const Bytes payload = commit.SerializeAsString();
  for (ByteView rest = payload; !rest.empty();) {
    const uint64_t room = extents_.room_after(end_.offset);
    Frame frame{.payload = Bytes(rest.substr(0, payload_that_fits(room)))};
    rest.remove_prefix(frame.payload.size());
    frame.ends_commit = rest.empty();
    frame.next_offset = end_.offset + frame_bytes(frame.payload.size());
    if (room - frame_bytes(frame.payload.size()) < kMinFrameBytes) {
      const auto next = extents_.take();
      if (!next) return fail(Code::no_space, "the journal has no room left; give it more NVM");
      chain_.push_back(*next);
      frame.next_offset = extents_.offset_of(*next);
    }
    writes.push_back({end_.offset, encode_frame(frame, end_.seed)});
    end_.offset = frame.next_offset;
  }
  return {};
}

std::vector<ExtentId> FrameLog::trim(LogPosition start) {
  std::vector<ExtentId> unused;
  for (; chain_.front() != extents_.at(start.offset); chain_.pop_front()) {
    unused.push_back(chain_.front());
  }
  return unused;
}

}  // namespace tierswap
