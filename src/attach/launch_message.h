// The messages of a host's launch socket, as bytes. See launch/protocol.h for what they mean.
#pragma once

#include <algorithm>
#include <array>
#include <filesystem>

#include "io/linux/fd.h"

namespace tierswap::launch {

// What the VM is for. A swap disk gets a new, transient VM, unless the guest has its own here. With
// `none`, the guest will run unpaged, and the answer is `unreachable` until its RAM's size is free.
//
// An answer says `ram`, with two exceptions. With `none`, the guest is to run without a VM, and the
// text says why. With `incoming_ram`, its source never switches to post-copy.
enum class Use : uint8_t { ram, disk, incoming_disk, incoming_ram, own_disk, plugged_ram, none };

// Both directions use this layout. The text is a VM's name, a socket's path or an error. After
// a name and its NUL come the length of a GuestStart, in one byte, and that message. Release 0.1.0
// neither sends nor reads those.
struct Message {
  static constexpr std::array<char, 8> kMagic{'t', 's', 'w', 'p', 'r', 'u', 'n', '2'};

  std::array<char, 8> magic = kMagic;  // It ends in the version.
  uint64_t size_bytes = 0;
  uint64_t limit_bytes = 0;  // A disk's quota, or the resident RAM.
  Use use = Use::ram;
  uint8_t code = 0;  // Zero for success, or else a Code.
  std::array<char, 510> padded_text{};

  std::string text() const { return {padded_text.begin(), std::ranges::find(padded_text, '\0')}; }
};

inline std::filesystem::path socket_in(const std::filesystem::path& folder) {
  return folder / "launch";
}

// That of the VM for a guest's DIMM, before it is made into a name that a VM can have.
inline std::string dimm_name(const std::string& guest, uint32_t number) {
  return guest + ".mem" + std::to_string(number);
}

// A second VM, for the end of a RAM that the guest's own VM cannot hold. As text, it follows the
// NUL after the first one's socket, and goes to the library through the environment.
struct DimmVm {
  static DimmVm parse(const std::string& text);
  std::string text() const;

  std::string socket;
  uint64_t size_bytes = 0;  // Zero if there is none.
  uint64_t resident_bytes = 0;
};

// None of these blocks. The first leaves the reason for a failure in errno.
Fd connect_to_launch_socket(const std::filesystem::path& folder);
// A failure is left for the peer to notice, as a hang-up.
void send(const Fd& socket, Message message, const std::string& text, int descriptor = -1);
// For a socket that is readable. Without `descriptor`, the kernel closes any that were sent.
Result<Message> receive(const Fd& socket, Fd* descriptor = nullptr);

}  // namespace tierswap::launch
