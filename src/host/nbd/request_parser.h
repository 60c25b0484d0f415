// Cuts a client's bytes into requests, and judges them. It does no I/O. A write comes in pieces
// that meet at page boundaries, so that one of any length needs little memory and tears no page.
#pragma once

#include <optional>

#include "base/result.h"
#include "host/nbd/protocol.h"

namespace tierswap::nbd {

// The loop is never held for longer than it takes to pack or unpack this much.
inline constexpr uint64_t kPieceBytes = 64 * kKiB;

struct Piece {
  Request request;
  Status verdict = Status::ok;  // On the whole request.
  uint64_t offset = 0;          // Of `data`, on the disk.
  ByteView data;
  bool last = true;
};

class RequestParser {
 public:
  explicit RequestParser(uint64_t disk_bytes) : disk_bytes_(disk_bytes) {}

  // Takes the next piece from `input`, if it is all there. Fails on what is not NBD.
  Result<std::optional<Piece>> next(ByteView& input);

 private:
  Status judge(const Request& request) const;

  uint64_t disk_bytes_;
  Request request_;
  uint32_t unread_ = 0;  // Of its data.
};

}  // namespace tierswap::nbd
