#include "pool/witness/record_ring.h"

#include <algorithm>
#include <ranges>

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

uint64_t bytes_for(uint64_t payload_bytes) {
  return round_up(sizeof(Header) + payload_bytes, kBlockSize);
}

}  // namespace

std::map<uint64_t, pb::LoggedRecords> RecordRing::scan(ByteView bytes,
                                                       const pb::PoolChange::RecordLog& log) {
  std::map<uint64_t, pb::LoggedRecords> batches;
  for (; !bytes.empty(); bytes.remove_prefix(kBlockSize)) {
    const auto header = load<Header>(bytes);
    if (header.number < log.first_batch() || header.length > bytes.size()) continue;
    const Bytes payload(bytes.substr(sizeof header, header.length));
    if (header.checksum != checksum(payload, log.key() + header.number)) continue;
    ensure(batches[header.number].ParseFromString(payload), "a right checksum covers a batch");
  }
  return batches;
}

// The damage may be in any field of the header, so two of the three must fit.
bool RecordRing::has_damaged(ByteView bytes, uint64_t key, uint64_t number) {
  if (number < kFirstUniqueNumber) return false;
  for (; !bytes.empty(); bytes.remove_prefix(kBlockSize)) {
    const auto header = load<Header>(bytes);
    const ByteView rest = bytes.substr(sizeof header, kSectorSize - sizeof header);
    const auto sums_up = [&](uint64_t length) {
      return header.checksum == checksum(rest.substr(0, length), key + number);
    };
    if (header.length <= rest.size()) {
      if (header.number == number || sums_up(header.length)) return true;
    } else if (header.number == number &&
               std::ranges::any_of(std::views::iota(0UZ, rest.size() + 1), sums_up)) {
      return true;
    }
  }
  return false;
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
  Bytes blocks(view_of(Header{checksum(payload, key_ + number), number, payload.size()}));
  blocks.append(payload).resize(bytes_for(payload.size()));
  end_ = starts_[number] = start_for(blocks.size());
  std::vector<NvmWrite> writes;
  for (ByteView rest = blocks; !rest.empty(); rest.remove_prefix(kBlockSize), end_ += kBlockSize) {
    const uint64_t offset = offsets_[end_ % size() / extent_bytes_] + end_ % extent_bytes_;
    if (writes.empty() || writes.back().offset + writes.back().data.size() != offset)
      writes.push_back({.offset = offset});
    writes.back().data += rest.substr(0, kBlockSize);
  }
  return writes;
}

}  // namespace tierswap
