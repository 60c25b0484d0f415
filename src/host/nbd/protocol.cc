#include "host/nbd/protocol.h"

#include <algorithm>

#include "attach/swap_disk.h"
#include "base/limits.h"
#include "host/nbd/tuning.h"

namespace tierswap::nbd {
namespace {

constexpr uint64_t kGreetingMagic = 0x4e42444d41474943;
constexpr uint64_t kOptionMagic = 0x49484156454f5054;
constexpr uint64_t kOptionReplyMagic = 0x3e889045565a9;
constexpr uint64_t kOptionHeaderBytes = 16;

constexpr uint16_t kFixedNewstyle = 1;
constexpr uint16_t kNoZeroes = 2;

enum Option : uint8_t { kExportName = 1, kAbort = 2, kList = 3, kInfo = 6, kGo = 7 };

constexpr uint32_t kAck = 1;
constexpr uint32_t kServer = 2;
constexpr uint32_t kInformation = 3;
constexpr uint32_t kUnsupported = 0x80000001;
constexpr uint32_t kForbidden = 0x80000002;
constexpr uint32_t kInvalid = 0x80000003;
constexpr uint32_t kUnknownExport = 0x80000006;

constexpr uint16_t kInfoExport = 0;
constexpr uint16_t kInfoBlockSize = 3;

// Has flags; flush; FUA; trim; write-zeroes; several connections. Not rotational, or Linux would
// never trim its swap.
constexpr uint16_t kTransmissionFlags = 1 << 0 | 1 << 2 | 1 << 3 | 1 << 5 | 1 << 6 | 1 << 8;

void reply(Bytes& output, uint32_t option, uint32_t type, ByteView data = {}) {
  put(output, kOptionReplyMagic, option, type, static_cast<uint32_t>(data.size()));
  output += data;
}

// The name in an INFO or GO option, which a list of information requests follows. The answer is
// the same whatever they ask for.
std::optional<ByteView> requested_name(ByteView data) {
  if (data.size() < 6) return std::nullopt;
  const auto length = take<uint32_t>(data);
  if (length > data.size() - 2) return std::nullopt;
  const ByteView name = data.substr(0, length);
  data.remove_prefix(length);
  const size_t info_requests = take<uint16_t>(data);
  if (data.size() != 2 * info_requests) return std::nullopt;
  return name;
}

bool is_hypervisors(ByteView name) { return name.starts_with(attach::kHypervisorPrefix); }

}  // namespace

bool Negotiation::is_ours(ByteView name) const {
  if (is_hypervisors(name)) name.remove_prefix(attach::kHypervisorPrefix.size());
  return name.empty() || name == name_;
}

Bytes Negotiation::greeting() {
  Bytes bytes;
  put(bytes, kGreetingMagic, kOptionMagic, uint16_t{kFixedNewstyle | kNoZeroes});
  return bytes;
}

Negotiation::Step Negotiation::advance(ByteView& input, Bytes& output) {
  if (!has_flags_) return take_flags(input);
  if (input.size() < kOptionHeaderBytes) return Step::needs_input;
  ByteView rest = input;
  if (take<uint64_t>(rest) != kOptionMagic) return Step::ended;
  const auto option = take<uint32_t>(rest);
  const auto length = take<uint32_t>(rest);
  if (length > kMaxInputBytes - kOptionHeaderBytes) return Step::ended;
  if (rest.size() < length) return Step::needs_input;
  input = rest.substr(length);
  return answer(option, rest.substr(0, length), output);
}

Negotiation::Step Negotiation::take_flags(ByteView& input) {
  if (input.size() < sizeof(uint32_t)) return Step::needs_input;
  const auto flags = take<uint32_t>(input);
  has_flags_ = true;
  pads_ = (flags & kNoZeroes) == 0;
  return flags <= (kFixedNewstyle | kNoZeroes) ? Step::answered : Step::ended;
}

Negotiation::Step Negotiation::answer(uint32_t option, ByteView data, Bytes& output) const {
  switch (option) {
    case kExportName:
      return open_by_name(data, output);
    case kAbort:
      reply(output, option, kAck);
      return Step::ended;
    case kList:
      if (data.empty()) {
        Bytes entry;
        put(entry, static_cast<uint32_t>(name_.size()));
        reply(output, option, kServer, entry + name_);
      }
      reply(output, option, data.empty() ? kAck : kInvalid);
      return Step::answered;
    case kInfo:
    case kGo:
      return describe(option, data, output) && option == kGo ? Step::agreed : Step::answered;
    default:
      reply(output, option, kUnsupported);
      return Step::answered;
  }
}

Negotiation::Step Negotiation::open_by_name(ByteView name, Bytes& output) const {
  if (!is_ours(name) || !check_(is_hypervisors(name))) return Step::ended;
  put(output, size_, kTransmissionFlags);
  if (pads_) output.append(124, '\0');
  return Step::agreed;
}

bool Negotiation::describe(uint32_t option, ByteView data, Bytes& output) const {
  const std::optional<ByteView> name = requested_name(data);
  if (!name || !is_ours(*name)) {
    reply(output, option, name ? kUnknownExport : kInvalid, "this socket serves only " + name_);
    return false;
  }
  if (const Result<> allowed = check_(is_hypervisors(*name)); !allowed) {
    reply(output, option, kForbidden, allowed.error().message);
    return false;
  }
  Bytes export_info;
  put(export_info, kInfoExport, size_, kTransmissionFlags);
  reply(output, option, kInformation, export_info);
  Bytes block_sizes;
  put(block_sizes, kInfoBlockSize, uint32_t{1}, uint32_t{kPageSize}, kAdvisedMaxBytes);
  reply(output, option, kInformation, block_sizes);
  reply(output, option, kAck);
  return true;
}

Result<std::optional<Chunk>> RequestParser::next(ByteView& input) {
  if (unread_ == 0) {
    if (input.size() < kRequestBytes) return std::nullopt;
    if (take<uint32_t>(input) != kRequestMagic) return fail(Code::invalid, "not an NBD request");
    request_ = {take<uint16_t>(input), Command{take<uint16_t>(input)}, take<uint64_t>(input),
                take<uint64_t>(input), take<uint32_t>(input)};
    if (request_.command != Command::write)
      return Chunk{.request = request_, .validity = validate(request_)};
    unread_ = request_.length;
  }
  const uint64_t offset = request_.offset + (request_.length - unread_);
  const uint64_t length =
      std::min<uint64_t>(unread_, tuning::kNbdChunkBytes - offset % tuning::kNbdChunkBytes);
  if (input.size() < length) return std::nullopt;
  const ByteView data = input.substr(0, length);
  input.remove_prefix(length);
  unread_ -= length;
  return Chunk{request_, validate(request_), offset, data, unread_ == 0};
}

Status RequestParser::validate(const Request& request) const {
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
