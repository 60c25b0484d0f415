// The numbers of the NBD protocol's transmission phase, and its big-endian integers.
#pragma once

#include <concepts>

#include "base/units.h"

namespace tierswap::nbd {

inline constexpr uint32_t kRequestMagic = 0x25609513;
inline constexpr uint32_t kReplyMagic = 0x67446698;
inline constexpr uint64_t kRequestBytes = 28;
inline constexpr uint64_t kReplyBytes = 16;

// Clients are told the first, and a read is served up to the second. Other requests have no limit.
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

struct Request {
  uint16_t flags = 0;
  Command command{};
  uint64_t cookie = 0;
  uint64_t offset = 0;
  uint32_t length = 0;
};

template <std::unsigned_integral... Numbers>
void put(Bytes& out, Numbers... numbers) {
  const auto put_one = [&](auto number) {
    for (int shift = 8 * (sizeof number - 1); shift >= 0; shift -= 8) {
      out += static_cast<char>(number >> shift);
    }
  };
  (put_one(numbers), ...);
}

// `in` must be long enough.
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

}  // namespace tierswap::nbd
