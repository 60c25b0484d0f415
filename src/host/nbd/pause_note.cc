#include "host/nbd/pause_note.h"

#include <fcntl.h>

#include "host/nbd/tuning.h"
#include "io/linux/fd.h"

namespace tierswap::nbd {

PauseNote::PauseNote(const Loop& loop, const std::string& socket)
    : loop_(loop), path_(pause_note_path(socket)), is_paused_(::access(path_.c_str(), F_OK) == 0) {}

void PauseNote::on_request(uint64_t offset, uint64_t length) {
  const bool is_repetition = failed_offset_ - offset < length;
  if (!is_paused_ || (!is_repetition && loop_.now() < quiet_from_)) return;
  is_paused_ = false;
  ::unlink(path_.c_str());
}

void PauseNote::on_failure(uint64_t offset) {
  failed_offset_ = offset;
  quiet_from_ = loop_.now() + tuning::kNbdTimeToPause;
  if (is_paused_.exchange(true)) return;
  const Fd note(::open(path_.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
}

}  // namespace tierswap::nbd
