#include "host/nbd/request_parser.h"

#include <algorithm>

namespace tierswap::nbd {
namespace {

// Neither changes anything: every write is durable, and zeros never take space.
constexpr uint16_t kForceUnitAccess = 1;
constexpr uint16_t kNoHole = 2;

}  // namespace

Result<std::optional<Piece>> RequestParser::next(ByteView& input) {
  if (unread_ == 0) {
    if (input.size() < kRequestBytes) return std::nullopt;
    if (take<uint32_t>(input) != kRequestMagic) return fail(Code::invalid, "not an NBD request");
    request_ = {take<uint16_t>(input), Command{take<uint16_t>(input)}, take<uint64_t>(input),
                take<uint64_t>(input), take<uint32_t>(input)};
    if (request_.command != Command::write)
      return Piece{.request = request_, .verdict = judge(request_)};
    unread_ = request_.length;
  }
  const uint64_t offset = request_.offset + (request_.length - unread_);
  const uint64_t length = std::min<uint64_t>(unread_, kPieceBytes - offset % kPieceBytes);
  if (input.size() < length) return std::nullopt;
  const ByteView data = input.substr(0, length);
  input.remove_prefix(length);
  unread_ -= length;
  return Piece{request_, judge(request_), offset, data, unread_ == 0};
}

Status RequestParser::judge(const Request& request) const {
  if (request.flags > (kForceUnitAccess | kNoHole)) return Status::invalid;
  const bool fits = request.offset <= disk_bytes_ && request.length <= disk_bytes_ - request.offset;
  switch (request.command) {
    case Command::read:
      return fits && request.length <= kMaxReadBytes ? Status::ok : Status::invalid;
    case Command::trim:
      return fits ? Status::ok : Status::invalid;
    case Command::write:
    case Command::write_zeroes:
      return fits ? Status::ok : Status::no_space;
    case Command::flush:
    case Command::disconnect:
      return Status::ok;
  }
  return Status::invalid;
}

}  // namespace tierswap::nbd
