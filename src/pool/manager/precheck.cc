#include "pool/manager/precheck.h"

#include "base/limits.h"
#include "pool/manager/tuning.h"
#include "registry/names.h"

namespace tierswap {
namespace {

std::optional<Digest> summary_signed_for(Signer& signer, OwnerId owner, const auto& put) {
  return signed_summary(signer, owner, decode(put.name()), decode(put.generation()),
                        put.generation_signature());
}

std::unexpected<Error> not_signed(OwnerId owner) {
  return fail(Code::invalid, "the generation lacks the signature of " + host_name(owner));
}

// A copy of a higher generation replaces and outranks others, so no node may make up the generation
// or its bytes. The bytes of one with holes cannot be checked, so it outranks none, and replaces
// one only after Scrub::complete_later_copy().
Result<> check_generation(Signer& signer, OwnerId owner, const pb::PutSegment& put) {
  const bool is_real = put.holes().empty() ? is_as_signed(signer, owner, decode(put.name()), put)
                                           : decode(put.generation()) == Serial{} ||
                                                 summary_signed_for(signer, owner, put);
  if (!is_real) return not_signed(owner);
  return {};
}

bool is_packed_as_released(Signer& signer, OwnerId owner, const pb::PutSegment& copy) {
  if (!copy.has_release()) return copy.omitted_offsets().empty();
  const pb::Release& release = copy.release();
  return decode(release.name()) == decode(copy.name()) &&
         decode(copy.generation()) < decode(release.below()) && is_signed(signer, owner, release) &&
         copy.omitted_offsets_size() == copy.omitted_lengths_size() &&
         Omissions::of(copy).fit(copy.data()) &&
         (copy.omitted_offsets().empty() || !copy.holes().empty() ||
          has_needed_records(decode(copy.name()), copy));
}

Result<> check_releases(Signer& signer, OwnerId owner, const pb::ReleaseSlots& request) {
  const auto is_real = [&](const pb::Release& it) { return is_signed(signer, owner, it); };
  if (request.releases_size() > kMaxReleasesPerRequest ||
      !std::ranges::all_of(request.releases(), is_real))
    return fail(Code::invalid, "too many releases, or one without its host's signature");
  return {};
}

Result<> check_segment(Signer& signer, OwnerId owner, const pb::PutSegment& put, ByteView data,
                       bool is_copy) {
  if (data.empty() || data.size() > kMaxSegmentBytes)
    return fail(Code::invalid, "a segment is empty or too large");
  if (!is_copy && put.has_generation())
    return fail(Code::invalid, "a new segment has no generation");
  if (!is_copy && put.has_release()) return fail(Code::invalid, "a new segment has no release");
  if (!is_packed_as_released(signer, owner, put))
    return fail(Code::invalid, "the copy omits more than " + host_name(owner) + " has released");
  if (checksum(data) != put.checksum())
    return fail(Code::corrupt, "the segment was damaged on its way");
  return check_generation(signer, owner, put);
}

Result<Digest> check_refill(Signer& signer, OwnerId owner, const pb::RefillSegment& refill) {
  if (checksum(refill.data()) != refill.checksum())
    return fail(Code::corrupt, "the refill was damaged on its way");
  if (const auto summary = summary_signed_for(signer, owner, refill)) return *summary;
  return not_signed(owner);
}

Precheck precheck(Signer& signer, uint64_t block_bytes, const pb::Request& request,
                  bool is_from_peer, const SharedBytes& segment = {}) {
  const OwnerId owner{request.owner()};
  Precheck checked;
  if (is_from_peer && is_relayed(request)) {
    checked.is_signed = is_signed(signer, request);
    if (!checked.is_signed) return checked;
    checked.receipt = sign_receipt(signer, request.signature());
  }
  if (request.has_refill_segment()) {
    const Result<Digest> summary = check_refill(signer, owner, request.refill_segment());
    checked.contents = summary ? Result<>() : fail(summary);
    checked.bytes = request.refill_segment().data().size();
    checked.summary = summary.value_or(Digest{});
  } else if (request.has_release_slots()) {
    checked.contents = check_releases(signer, owner, request.release_slots());
  } else if (const bool is_copy = request.has_copy_segment();
             is_copy || request.has_put_segment()) {
    const pb::PutSegment& put = is_copy ? request.copy_segment() : request.put_segment();
    const ByteView data = segment.empty() ? ByteView(put.data()) : segment;
    checked.bytes = data.size();
    checked.contents = check_segment(signer, owner, put, data, is_copy);
    if (block_bytes == 0) checked.contents = fail(Code::unreachable, "this node is starting");
    if (checked.contents) {
      checked.blocks = segment.empty() ? cut_into_blocks(data, block_bytes, Omissions::of(put))
                                       : cut_in_place(segment, block_bytes);
    }
  }
  return checked;
}

}  // namespace

bool is_relayed(const pb::Request& request) {
  return request.has_put_segment() || request.has_refill_segment();
}

Task<Precheck> Prechecker::check(const std::string& caller, pb::Request& request,
                                 SharedBytes segment) {
  if (!node_named(caller)) {
    Precheck checked = precheck(signer_, block_bytes_, request, false, segment);
    if (request.has_relay() && request.has_put_segment())
      Bytes().swap(*request.mutable_put_segment()->mutable_data());
    co_return checked;
  }
  std::deque<Promise<>>& turns = turns_[caller];
  const bool is_long = request.ByteSizeLong() >= tuning::kMinOffloadedPutBytes;
  if (!is_long && turns.empty()) co_return precheck(signer_, block_bytes_, request, true);

  Future<> turn = turns.emplace_back().future();
  turns.front().set();
  const auto job =
      std::make_shared<std::pair<pb::Request, Precheck>>(std::move(request), Precheck());
  co_await workers_.offload(
      [this, job] { job->second = precheck(signer_, block_bytes_, job->first, true); });
  co_await turn;
  // By then this request has been passed on.
  loop_.post(workers_.guarded([&turns] {
    turns.pop_front();
    if (!turns.empty()) turns.front().set();
  }));
  request = std::move(job->first);
  co_return std::move(job->second);
}

}  // namespace tierswap
