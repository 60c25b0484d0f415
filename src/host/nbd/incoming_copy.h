// Follows the copy of a swap disk whose guest is migrating to this host; see attach/copy_guard.h.
// The VM's export owns it, on the VM's thread.
//
// Such a disk starts empty, and its zeros are not what the guest wrote. So it answers every read
// with an error until each of its bytes has been written or zeroed. QEMU never repeats a change
// that was acknowledged, so each is first recorded in a file, which outlives the daemon.
#pragma once

#include <boost/icl/interval_set.hpp>

#include "base/result.h"

namespace tierswap::nbd {

class IncomingCopy {
 public:
  IncomingCopy(std::string socket, uint64_t disk_bytes)
      : socket_(std::move(socket)), disk_bytes_(disk_bytes) {}

  // Call it for each new client, and turn that client away if it fails.
  Result<> refresh();

  bool is_incomplete() const { return incomplete_; }
  // The source goes on copying what its guest changes until then.
  bool has_guest_arrived();

  // Call it once a change is durable, and before it is acknowledged. If it fails, so must the
  // change, and with it the migration. The range then counts as not copied, so that nobody reads
  // what the failed change has stored.
  Result<> record(uint64_t offset, uint64_t length) {
    return incomplete_ ? add(offset, length) : Result<>();
  }
  // Call it before a change is refused. Until the guest has arrived, the source has that change, so
  // the range counts as not copied again, even if the copy was complete.
  void note_refusal(uint64_t offset, uint64_t length);

 private:
  void heed_loss();
  void forget(uint64_t offset, uint64_t length);
  Result<> load();
  Result<> save(uint64_t offset, uint64_t length);
  Result<> add(uint64_t offset, uint64_t length);
  Result<> note_progress(uint64_t offset, uint64_t length);

  std::string socket_;
  uint64_t disk_bytes_;
  bool incomplete_ = false;
  bool has_guest_arrived_ = false;
  boost::icl::interval_set<uint64_t> copied_;
  bool has_file_ = false;    // Of progress, as far as this knows.
  size_t saved_ranges_ = 0;  // So many at the start of the file cover `copied_`, unless zero.
};

}  // namespace tierswap::nbd
