#include "pool/store/segment_reader.h"

#include "base/deferred.h"
#include "base/rare_path.h"
#include "pool/store/tuning.h"

namespace tierswap {

Task<std::optional<pb::Reply>> SegmentReader::try_read(const pb::Request& request) {
  const pb::ReadSegment& read = request.read_segment();
  // A request with a signature may raise the fence.
  if (request.has_signature() || read.salvage() || read.variant() != 0 || read.wants_signature() ||
      read.length() > Nvm::kMaxShortReadBytes)
    co_return std::nullopt;
  const std::optional<Place> place = locate(request);
  if (!place) co_return std::nullopt;
  using enum Nvm::Cache;
  const SegmentKey key{OwnerId{request.owner()}, decode(read.name())};
  Result<Bytes> data = co_await read_in_time(
      {key, place->segment.generation, place->runs, read.uncached() ? bypassed : may_answer});
  pb::Reply reply;
  if (failed_with(data, Code::unreachable)) {
    reply.set_error_code(std::to_underlying(data.error().code));
    reply.set_error_message(data.error().message);
    co_return reply;
  }
  if (!data) co_return std::nullopt;
  // Its extents may hold another owner's bytes by now.
  if (const std::optional<Place> now = locate(request); !now || now->runs != place->runs) {
    rare_path<"store: a segment or its owner goes during a read">();
    co_return std::nullopt;
  }
  *data = place->segment.omitted.unpack({read.offset(), read.length()}, std::move(*data));
  place->segment.apply_mask(read.offset(), *data);
  *reply.mutable_generation() = encode(place->segment.generation);
  reply.set_data(std::move(*data));
  co_return reply;
}

// The loop then makes the read again, and if it hangs there too, takes the disk for failed.
Task<Result<Bytes>> SegmentReader::read_in_time(SegmentReadQueue::Read wanted) {
  const Promise<Result<Bytes>> done;
  TimerId timer{};
  const std::function<void()> check = [&] {
    const Time limit = reads_.turn_began() + tuning::kReadOffLoopTimeout;
    if (loop_.now() >= limit) return loop_.post([done] { done.set(fail(Code::io)); });
    timer = loop_.at(limit, std::cref(check));
  };
  timer = loop_.at(loop_.now() + tuning::kReadOffLoopTimeout, std::cref(check));
  const Deferred ended([&] { loop_.cancel(timer); });
  reads_.read(std::move(wanted), done);
  co_return co_await done.future();
}

std::optional<SegmentReader::Place> SegmentReader::locate(const pb::Request& request) const {
  const OwnerId owner{request.owner()};
  const ByteRange range{request.read_segment().offset(), request.read_segment().length()};
  const auto lock = state_.lock_for_reads();
  const auto fence = state_.fences().find(owner);
  const auto found = state_.segments().find({owner, decode(request.read_segment().name())});
  if (found == state_.segments().end() || state_.is_retired(owner) ||
      (fence != state_.fences().end() && fence->second > Epoch{request.epoch()}))
    return {};
  const StoredSegment& segment = found->second;
  if (!segment.variants.empty() || range.offset + range.length > segment.bytes) return {};
  return Place{
      store_.on_disk(segment, range),
      {.generation = segment.generation, .masked = segment.masked, .omitted = segment.omitted}};
}

}  // namespace tierswap
