#include "pool/witness/record_ring.h"

#include <algorithm>

#include "format/checksum.h"
#include "format/plain.h"
#include "journal/extents.h"

namespace tierswap {
namespace {

struct Header {
  uint64_t checksum = 0;
  uint64_t number = 0;
  uint64_t length = 0;
};

constexpr uint64_t kContentsPerSector = kSectorSize - sizeof(uint64_t);
constexpr uint64_t kContentsPerBlock = kBlockSize / kSectorSize * kContentsPerSector;

uint64_t bytes_for(uint64_t payload_bytes) {
  return divide_up(sizeof(Header) + payload_bytes, kContentsPerBlock) * kBlockSize;
}

// The sectors for a range of the ring. Zeros follow the contents.
Bytes with_seals(ByteView contents, uint64_t start, uint64_t length) {
  Bytes sectors;
  for (uint64_t at = 0; at < length; at += kSectorSize) {
    const ByteView part = contents.substr(0, kContentsPerSector);
    contents.remove_prefix(part.size());
    sectors.append(part).resize(at + kContentsPerSector);
    const uint64_t seal = checksum(ByteView(sectors).substr(at), start + at);
    sectors += view_of(seal);
  }
  return sectors;
}

Bytes without_seals(ByteView sectors) {
  Bytes contents;
  for (; !sectors.empty(); sectors.remove_prefix(kSectorSize))
    contents += sectors.substr(0, kContentsPerSector);
  return contents;
}

// That of a whole batch of this log, if one begins here.
std::optional<ByteView> payload_in(ByteView contents, const pb::PoolChange::RecordLog& log) {
  const auto header = load<Header>(contents);
  const ByteView payload = contents.substr(sizeof header, header.length);
  if (payload.size() != header.length ||
      header.checksum != checksum(payload, log.key() + header.number))
    return {};
  return payload;
}

std::optional<uint64_t> end_of_batch(uint64_t number, ByteView bytes,
                                     const pb::PoolChange::RecordLog& log) {
  const Bytes contents = without_seals(bytes);
  for (uint64_t block = 0; block < bytes.size() / kBlockSize; ++block) {
    const ByteView rest = ByteView(contents).substr(block * kContentsPerBlock);
    if (load<Header>(rest).number != number) continue;
    if (const auto payload = payload_in(rest, log))
      return block * kBlockSize + bytes_for(payload->size());
  }
  return {};
}

// Each run writes its first batch at the start. One that fits a sector cannot be torn, so with a
// wrong checksum it is of an earlier run.
bool is_unused(ByteView bytes, const pb::PoolChange::RecordLog& log) {
  const ByteView first = bytes.substr(0, kContentsPerSector);
  return RecordRing::is_sealed(bytes, 0) &&
         load<Header>(first).length <= first.size() - sizeof(Header) && !payload_in(first, log);
}

bool may_begin_damaged_batch(uint64_t number, ByteView bytes, uint64_t start) {
  if (!RecordRing::is_sealed(bytes, start)) return true;
  const auto header = load<Header>(bytes.substr(start));
  if (header.number != number) return false;
  const uint64_t end = std::min(start + bytes_for(header.length), bytes.size());
  for (uint64_t at = start; at < end; at += kSectorSize) {
    if (!RecordRing::is_sealed(bytes, at)) return true;
  }
  return false;
}

}  // namespace

std::map<uint64_t, pb::LoggedRecords> RecordRing::scan(ByteView bytes,
                                                       const pb::PoolChange::RecordLog& log) {
  std::map<uint64_t, pb::LoggedRecords> batches;
  const bool has_seals = log.first_batch() >= kFirstSealedNumber;
  const Bytes contents = has_seals ? without_seals(bytes) : Bytes(bytes);
  const uint64_t step = has_seals ? kContentsPerBlock : kBlockSize;
  for (bytes = contents; !bytes.empty(); bytes.remove_prefix(step)) {
    const uint64_t number = load<Header>(bytes).number;
    if (number < log.first_batch()) continue;
    if (const auto payload = payload_in(bytes, log))
      ensure(batches[number].ParseFromString(Bytes(*payload)), "a right checksum covers a batch");
  }
  return batches;
}

// A batch follows the one before it, or begins at the start.
bool RecordRing::may_hide(uint64_t number, ByteView bytes, const pb::PoolChange::RecordLog& log) {
  const std::optional<uint64_t> after = end_of_batch(number - 1, bytes, log);
  if (!after) return !is_unused(bytes, log);
  return may_begin_damaged_batch(number, bytes, *after % bytes.size()) ||
         may_begin_damaged_batch(number, bytes, 0);
}

bool RecordRing::is_sealed(ByteView bytes, uint64_t at) {
  return load<uint64_t>(bytes.substr(at + kContentsPerSector)) ==
         checksum(bytes.substr(at, kContentsPerSector), at);
}

NvmWrite RecordRing::blank(size_t extent) const {
  return {offsets_[extent], with_seals({}, extent * extent_bytes_, extent_bytes_)};
}

uint64_t RecordRing::start_for(uint64_t bytes) const {
  return end_ % size() + bytes <= size() ? end_ : round_up(end_, size());
}

bool RecordRing::has_room_for(uint64_t payload_bytes) const {
  const uint64_t bytes = bytes_for(payload_bytes);
  return bytes <= size() &&
         (starts_.empty() || start_for(bytes) + bytes <= starts_.begin()->second + size());
}

std::vector<NvmWrite> RecordRing::append(uint64_t number, const pb::LoggedRecords& batch) {
  const Bytes payload = batch.SerializeAsString();
  ensure(has_room_for(payload.size()), "a batch overwrites none that is still needed");
  const Header header{checksum(payload, key_ + number), number, payload.size()};
  const uint64_t bytes = bytes_for(payload.size());
  end_ = starts_[number] = start_for(bytes);
  const Bytes blocks = with_seals(Bytes(view_of(header)) + payload, end_ % size(), bytes);
  std::vector<NvmWrite> writes;
  for (ByteView rest = blocks; !rest.empty(); rest.remove_prefix(kBlockSize), end_ += kBlockSize) {
    const uint64_t offset = offsets_[end_ % size() / extent_bytes_] + end_ % extent_bytes_;
    if (writes.empty() || writes.back().offset + writes.back().data.size() != offset)
      writes.push_back({.offset = offset});
    writes.back().data.edit() += rest.substr(0, kBlockSize);
  }
  return writes;
}

}  // namespace tierswap
