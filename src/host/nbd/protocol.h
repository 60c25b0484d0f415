// The server's side of the NBD wire protocol: its numbers, the handshake, and the parsing of
// requests. Everything here turns bytes into bytes or values, and does no I/O.
#pragma once

#include <concepts>
#include <functional>
#include <optional>

#include "base/result.h"
#include "base/units.h"

namespace tierswap::nbd {

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kReplyMagic = 0x67446698;
inline constexpr uint64_t kRequestBytes = 28;
inline constexpr uint64_t kReplyBytes = 16;

// The request size that clients are advised to keep to, and the longest read that is served. Other
// requests may have any length.
inline constexpr uint32_t kAdvisedMaxBytes = 32 * kMiB;
inline constexpr uint32_t kMaxReadBytes = 64 * kMiB;

enum class Command : uint16_t {
  read = 0,
  write = 1,
  disconnect = 2,
  flush = 3,
  trim = 4,
  write_zeroes = 6,
};

enum class Status : uint32_t { ok = 0, io = 5, no_memory = 12, invalid = 22, no_space = 28 };

// Request flags. Neither changes what is stored: every write is durable, and zeros never take
// space.
inline constexpr uint16_t kForceUnitAccess = 1;
inline constexpr uint16_t kNoHole = 2;

struct Request {
  uint16_t flags = 0;
  Command command{};
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
};

// Appends numbers in big-endian order.
template <std::unsigned_integral... Numbers>
void put(Bytes& out, Numbers... numbers) {
  const auto put_one = [&](auto number) {
    for (int shift = 8 * (sizeof number - 1); shift >= 0; shift -= 8) {
      out += static_cast<char>(number >> shift);
    }
  };
  (put_one(numbers), ...);
}

// Takes a big-endian number from the front of `in`, which must be long enough.
template <std::unsigned_integral Number>
Number take(ByteView& in) {
  Number number = 0;
  for (size_t i = 0; i < sizeof number; ++i) number = number << 8 | static_cast<uint8_t>(in[i]);
  in.remove_prefix(sizeof number);
  return number;
}

inline Bytes reply_header(uint64_t cookie, Status status) {
  Bytes header;
  put(header, kReplyMagic, static_cast<uint32_t>(status), cookie);
  return header;
}

// The server's side of the fixed newstyle handshake. There is one export, which answers to its own
// name and to the empty one. A hypervisor puts attach::kHypervisorPrefix before either.
class Negotiation {
 public:
  enum class Step : uint8_t { needs_input, answered, agreed, ended };

  // The longest message that is ever waited for.
  static constexpr uint64_t kMaxInputBytes = 16 * kKiB;

  // It is asked each time that the client names the export. Its error is told to the client.
  using Check = std::function<Result<>(bool is_hypervisor)>;

  Negotiation(std::string name, uint64_t size, Check check)
      : name_(std::move(name)), size_(size), check_(std::move(check)) {}

  static Bytes greeting();

  // Takes at most one whole message from `input`, and appends the answer to `output`.
  Step advance(ByteView& input, Bytes& output);

 private:
  Step take_flags(ByteView& input);
  Step answer(uint32_t option, ByteView data, Bytes& output) const;
  Step open_by_name(ByteView name, Bytes& output) const;
  bool describe(uint32_t option, ByteView data, Bytes& output) const;
  bool is_ours(ByteView name) const;

  std::string name_;
  uint64_t size_;
  Check check_;
  bool has_flags_ = false;
  bool pads_ = true;
};

// A request, or one part of a write.
struct Chunk {
  Request request;
  Status validity = Status::ok;  // Whether the whole request is valid.
  uint64_t offset = 0;           // Of `data`, on the disk.
  ByteView data;
  bool last = true;
};

// Cuts a client's bytes into requests, and validates them. A write comes out in chunks that meet at
// page boundaries, so that one of any length needs little memory and tears no page.
class RequestParser {
 public:
  explicit RequestParser(uint64_t disk_bytes) : disk_bytes_(disk_bytes) {}

  // Takes the next chunk from `input`, if it is all there. Fails if the input is not NBD.
  Result<std::optional<Chunk>> next(ByteView& input);

 private:
  Status validate(const Request& request) const;

  uint64_t disk_bytes_;
  Request request_;
  uint32_t unread_ = 0;  // Bytes of its data that are still to come.
};

}  // namespace tierswap::nbd
