// How a process that starts a guest asks its own machine's host daemon for the guest's VM. It
// connects to a Unix socket in the daemon's socket folder, sends one Request and reads one answer.
// The socket's permissions are the only credential.
#pragma once

#include "attach/launch_message.h"
#include "format/messages.pb.h"

namespace tierswap::launch {

inline constexpr const char* kWhyNestingIsUnpaged =
    "it may need nested virtualization, which a paged guest cannot have";

constexpr bool is_ram(Use use) { return use == Use::ram || use == Use::incoming_ram; }

struct Request {
  std::string name;
  // For RAM: if it is given, and the host has no VM of that name, the host admits a transient one.
  uint64_t size_bytes = 0;
  Use use = Use::ram;
  pb::GuestStart start{};
};

struct Vm {
  std::string socket;  // The memory socket, or the disk's.
  uint64_t size_bytes = 0;
  uint64_t resident_bytes = 0;
  // For RAM, /dev/userfaultfd if the daemon may open it: whoever holds that needs no privilege to
  // page RAM. For an incoming disk, the lock of its arrival; see attach/copy_guard.h.
  Fd descriptor = Fd();
  DimmVm dimms{};  // Only for a launcher that has named its `dimm_bytes`.
  // The guest migrates from a QEMU that tierswap-qemu has paged. See attach/preload/post_copy.h.
  bool source_never_switches = false;
  // The host has confirmed the request's condition, if it had one. Releases before 0.5.0 do not.
  // See paging_choice.h.
  bool meets_condition = false;
  // If this is set, nothing else is. Only a request with a `fallback` or a condition gets it.
  std::string why_unpaged{};
};

// None of these blocks. The receiving ones are for a socket that is readable.
void send_request(const Fd& socket, const Request& request);
Result<Request> receive_request(const Fd& socket);
// `not_found` means that every shard serves, and none has the VM. `unreachable`, which is also what
// a hang-up gives, means that the caller should ask again.
void send_answer(const Fd& socket, const Result<Vm>& answer);
Result<Vm> receive_answer(const Fd& socket);

}  // namespace tierswap::launch
