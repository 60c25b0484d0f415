#include "sim/move_tracker.h"

#include "base/rare_path.h"
#include "format/messages.pb.h"
#include "format/plain.h"

namespace tierswap::sim {
namespace {

constexpr Duration kLongestPhase = 200ms;  // After this, a move is taken to have been given up.

// By phase, and by kind of access.
constexpr std::array<std::array<void (*)(), 3>, 4> kRaces = {{
    {rare_path<"move: a swap-in while the local copy is read">,
     rare_path<"move: an overwrite while the local copy is read">,
     rare_path<"move: a free while the local copy is read">},
    {rare_path<"move: a swap-in during the upload">,
     rare_path<"move: an overwrite during the upload">,
     rare_path<"move: a free during the upload">},
    {rare_path<"move: a swap-in during the switch">,
     rare_path<"move: an overwrite during the switch">,
     rare_path<"move: a free during the switch">},
    {rare_path<"move: a swap-in before the catalog is stored">,
     rare_path<"move: an overwrite before the catalog is stored">,
     rare_path<"move: a free before the catalog is stored">},
}};

}  // namespace

// Only the cleaner reads more than a record at once, and it reads one extent.
void MoveTracker::on_disk_read(uint64_t offset, uint64_t length, Duration at_least) {
  if (length <= kMaxRecordBytes) return;
  read_until_[ExtentId((offset - Extents::kFirstOffset) / length)] = clock_.now() + at_least;
}

void MoveTracker::on_request_to(const std::string& node, ByteView message) {
  pb::Request request;
  request.ParseFromArray(message.data(), static_cast<int>(message.size()));
  const Call call{node, request.id()};
  if (request.has_put_segment() && !request.put_segment().frees_space()) {
    // The records come first. The summary after them passes for one more, of no VM.
    const ByteView data = request.put_segment().data();
    for (size_t offset = 0; offset + sizeof(RecordHeader) <= data.size();) {
      const auto header = load<RecordHeader>(data.substr(offset));
      moves_[{header.vm, header.page}] = {Phase::uploading, call, clock_.now()};
      offset += record_bytes(header.packed_bytes);
    }
  } else if (request.record_ledger().has_catalog()) {
    for (auto& [page, move] : moves_) {
      if (move.phase == Phase::cataloguing) move.awaited = call;
    }
  }
}

void MoveTracker::on_reply_from(const std::string& node, ByteView message) {
  pb::Reply reply;
  if (moves_.empty() || !reply.ParseFromArray(message.data(), static_cast<int>(message.size())))
    return;
  const Call call{node, reply.id()};
  for (auto& [page, move] : moves_) {
    if (move.awaited != call || reply.error_code() != 0) continue;
    move = {
        move.phase == Phase::uploading ? Phase::cataloguing : Phase::switching, {}, clock_.now()};
  }
  std::erase_if(moves_, [&](const auto& entry) {
    return entry.second.awaited == call || clock_.now() > entry.second.since + kLongestPhase;
  });
}

std::optional<MoveTracker::Phase> MoveTracker::phase_of(VmId vm, PageNo page) const {
  const PageLocation place = shard_.location_of(vm, page);
  const auto read = place.is_local() ? read_until_.find(place.extent()) : read_until_.end();
  if (read != read_until_.end() && clock_.now() < read->second) return Phase::reading;
  const auto move = moves_.find({vm, page});
  if (move == moves_.end() || clock_.now() > move->second.since + kLongestPhase) return {};
  return place.is_local() ? std::optional(move->second.phase) : std::nullopt;
}

void MoveTracker::on_access(VmId vm, PageNo page, Access access) {
  if (const auto phase = phase_of(vm, page)) {
    kRaces[std::to_underlying(*phase)][std::to_underlying(access)]();
  }
  if (access != Access::swap_in) moves_.erase({vm, page});
}

}  // namespace tierswap::sim
