// Attaches a guest again without its help. One that is stopped while its daemon restarts cannot do
// that itself, and nothing could otherwise be evicted from it. The VM's endpoint uses these, on its
// shard's loop.
#pragma once

#include <filesystem>

#include "attach/protocol.h"
#include "base/task.h"
#include "host/swap/client_process.h"
#include "io/loop.h"

namespace tierswap {

// All that a stand-in needs to know. Only a daemon on the same boot of the machine reads it.
struct HelloNote {
  static HelloNote of(const ClientProcess& process, const attach::Request& request);

  struct File {
    uint64_t device = 0;
    uint64_t inode = 0;  // Zero if the guest sent none. Each userfaultfd has its own.
    bool operator==(const File&) const = default;
  };

  ClientProcess process;
  attach::Hello hello;
  std::array<File, attach::kMaxDescriptors> files{};
};

// For a descriptor in /proc. Any other file may be on a server that hangs, and a stat or a close
// would then hold up the loop.
bool may_be_part_of_hello(const std::filesystem::path& descriptor);

// The note is a file beside the socket. Without it, the next daemon just waits for the guest.
void leave_hello_note(const std::string& socket, const HelloNote& note);
void remove_hello_note(const std::string& socket);

// A connection and a hello, as if they were the guest's.
struct StandIn {
  // It takes the guest's descriptors, which needs the right to trace its process.
  static Result<StandIn> for_guest_of(const std::string& socket);

  // Does what the guest's thread would: it hangs up once the guest has given up its lock, and ends
  // the guest if it is told to stop.
  Task<> act(Loop& loop, const Fd& lock);

  ClientProcess process;
  attach::Request request;
  Fd socket;
  Fd guests_end;
};

}  // namespace tierswap
