// Notes that QEMU has paused a guest, which it does on any error from the guest's swap disk. It
// sends nothing more until somebody resumes the guest, and then repeats the request that failed.
// The note is a file beside the disk's socket, so it outlives the daemon. It belongs to the VM's
// thread.
#pragma once

#include <atomic>
#include <string>

#include "io/loop.h"

namespace tierswap::nbd {

inline std::string pause_note_path(const std::string& socket) { return socket + ".paused"; }

class PauseNote {
 public:
  PauseNote(const Loop& loop, const std::string& socket);

  // Both are for the hypervisor's requests alone.
  void on_request(uint64_t offset, uint64_t length);
  void on_failure(uint64_t offset);

  bool is_paused() const { return is_paused_; }  // Any thread may ask.

 private:
  const Loop& loop_;
  const std::string path_;
  std::atomic<bool> is_paused_;
  uint64_t failed_offset_ = 0;
  Time quiet_from_ = Time::min();
};

}  // namespace tierswap::nbd
