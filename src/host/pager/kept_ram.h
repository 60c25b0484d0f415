// The memory of a guest whose QEMU has replaced itself by cpr-exec, kept for the next QEMU. It
// belongs to the VM's endpoint, on its shard's loop.
//
// The library of release 0.3.0 allows that exec, which closes all of the guest's descriptors. The
// daemon's are then the only way to its RAM. The next QEMU has this release's library, which
// connects without a hello, is sent these files, and attaches with them as after a restart.
#pragma once

#include <span>

#include "host/pager/reaped_ram.h"
#include "host/swap/client_process.h"

namespace tierswap {

// An exec has ended by the time that its sockets close, so this is known at the hang-up. It may
// wait for a lock of that process, so it is not for a guest whose library refuses the exec.
bool is_in_live_update(const ClientProcess& process);

// A copy of notes that the daemon has only as a mapping. Blank pages stay holes.
Result<Fd> copy_of_notes(const char* name, std::span<const char> notes);

struct KeptRam {
  ~KeptRam() { close_in_background(std::move(ram)); }

  void send_to(const Fd& socket) const;

  ClientProcess heir;
  std::unique_ptr<ReapedRam> ram;
  Fd pager_state;
  Fd versions;
};

}  // namespace tierswap
