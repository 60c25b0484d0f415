#include "host/nbd/incoming_copy.h"

#include "attach/copy_guard.h"
#include "host/nbd/tuning.h"

namespace tierswap::nbd {

using attach::CopyState;

Result<> IncomingCopy::refresh() {
  const Result<CopyState> state = attach::read_guard(socket_);
  if (!state) return fail(state);
  incomplete_ = *state != CopyState::complete;
  if (*state != CopyState::awaited) return {};
  copied_.clear();
  return attach::write_guard(socket_, CopyState::incomplete);
}

void IncomingCopy::add(uint64_t offset, uint64_t length) {
  using Range = boost::icl::interval<uint64_t>;
  copied_.add(Range::right_open(offset, offset + length));
  if (copied_.iterative_size() > tuning::kNbdMaxCopiedRanges) copied_.erase(--copied_.end());
  if (!boost::icl::contains(copied_, Range::right_open(0, disk_bytes_))) return;
  incomplete_ = !attach::write_guard(socket_, CopyState::complete);
}

}  // namespace tierswap::nbd
