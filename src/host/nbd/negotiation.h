// The server's side of NBD's fixed newstyle handshake, from bytes to bytes. It does no I/O. There
// is one export, which answers to its own name and to the empty one.
#pragma once

#include "base/units.h"

namespace tierswap::nbd {

class Negotiation {
 public:
  enum class Step : uint8_t { needs_input, answered, agreed, ended };

  // The longest message that is ever waited for.
  static constexpr uint64_t kMaxInputBytes = 16 * kKiB;

  Negotiation(std::string name, uint64_t size) : name_(std::move(name)), size_(size) {}

  static Bytes greeting();

  // For a VM that is a guest's memory. No client is let in from here on.
  void withhold_export() { withheld_ = true; }

  // Takes at most one whole message from `input`, and appends the answer to `output`.
  Step advance(ByteView& input, Bytes& output);

 private:
  Step take_flags(ByteView& input);
  Step answer(uint32_t option, ByteView data, Bytes& output) const;
  Step open_by_name(ByteView name, Bytes& output) const;
  bool describe(uint32_t option, ByteView data, Bytes& output) const;
  bool is_ours(ByteView name) const { return name.empty() || name == name_; }

  std::string name_;
  uint64_t size_;
  bool has_flags_ = false;
  bool pads_ = true;
  bool withheld_ = false;
};

}  // namespace tierswap::nbd
