#include "host/nbd/incoming_copy.h"

#include <fcntl.h>

#include <vector>

#include "attach/copy_guard.h"
#include "host/nbd/tuning.h"
#include "io/linux/fd.h"

namespace tierswap::nbd {
namespace {

using attach::CopyState;
using Interval = boost::icl::interval<uint64_t>;

// The file of progress is an array of these. It is written in place and never cut short: a range
// that is left over from an earlier write has been copied too.
struct Range {
  uint64_t first = 0;
  uint64_t end = 0;
};

}  // namespace

Result<> IncomingCopy::refresh() {
  const Result<CopyState> state = attach::read_guard(socket_);
  if (!state) return fail(state);
  incomplete_ = *state != CopyState::complete && *state != CopyState::lost;
  if (!incomplete_) return {};
  if (*state == CopyState::incomplete) return load();
  copied_.clear();
  ::unlink(attach::progress_path(socket_).c_str());
  return attach::write_guard(socket_, CopyState::incomplete);
}

Result<> IncomingCopy::load() {
  const std::string path = attach::progress_path(socket_);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!file && errno == ENOENT) return {};
  std::vector<Range> ranges(tuning::kNbdMaxCopiedRanges);
  if (!file || ::read(file.get(), ranges.data(), ranges.size() * sizeof(Range)) < 0) {
    return fail_errno("cannot read " + path);
  }
  for (const auto [first, end] : ranges) copied_.add(Interval::right_open(first, end));
  return {};
}

Result<> IncomingCopy::save() const {
  std::vector<Range> ranges;
  for (const auto& range : copied_) ranges.push_back({range.lower(), range.upper()});
  const std::string path = attach::progress_path(socket_);
  const Fd file(::open(path.c_str(), O_WRONLY | O_CREAT | O_CLOEXEC | O_NOFOLLOW, 0600));
  const size_t bytes = ranges.size() * sizeof(Range);
  if (file && std::cmp_equal(::write(file.get(), ranges.data(), bytes), bytes)) return {};
  return fail_errno("cannot write " + path);
}

Result<> IncomingCopy::add(uint64_t offset, uint64_t length) {
  const auto range = Interval::right_open(offset, offset + length);
  copied_.add(range);
  const Result<> noted = note_progress();
  if (noted) return {};
  // The file may list a part of the range. Removing it takes neither room nor a descriptor.
  copied_.subtract(range);
  ::unlink(attach::progress_path(socket_).c_str());
  return noted;
}

Result<> IncomingCopy::note_progress() {
  if (copied_.iterative_size() > tuning::kNbdMaxCopiedRanges)
    return fail(Code::io, "the copy of the disk is in too many pieces");
  if (!boost::icl::contains(copied_, Interval::right_open(0, disk_bytes_))) return save();
  const Result<> marked = attach::write_guard(socket_, CopyState::complete);
  incomplete_ = !marked;
  return marked;
}

}  // namespace tierswap::nbd
