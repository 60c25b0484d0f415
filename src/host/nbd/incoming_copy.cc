#include "host/nbd/incoming_copy.h"

#include <fcntl.h>
#include <spdlog/spdlog.h>

#include <span>
#include <vector>

#include "attach/copy_guard.h"
#include "host/nbd/tuning.h"
#include "io/linux/fd.h"

namespace tierswap::nbd {
namespace {

using attach::CopyState;
using Interval = boost::icl::interval<uint64_t>;

// The file of progress is an array of these. Each change adds one, and now and then the merged
// ranges are written over its start. It is never cut short: a range that is left over has been
// copied too.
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
  has_guest_arrived_ = false;
  if (*state == CopyState::incomplete) return load();
  forget(0, disk_bytes_);
  return attach::write_guard(socket_, CopyState::incomplete);
}

bool IncomingCopy::has_guest_arrived() {
  if (!has_guest_arrived_ && !incomplete_)
    has_guest_arrived_ = !attach::is_marked_arriving(socket_);
  return has_guest_arrived_;
}

// The guard changes last, so the file of progress never lists the range beside an incomplete guard.
void IncomingCopy::note_refusal(uint64_t offset, uint64_t length) {
  if (has_guest_arrived() || length == 0 || offset >= disk_bytes_) return;
  if (attach::read_guard(socket_) == CopyState::lost) return;  // No later change may complete it.
  heed_loss();
  if (!std::exchange(incomplete_, true)) copied_.add(Interval::right_open(0, disk_bytes_));
  forget(offset, length);
  std::ignore = save(offset, length);  // Without the file, a restart counts nothing as copied.
  if (const Result<> marked = attach::write_guard(socket_, CopyState::incomplete); !marked)
    spdlog::error("a swap disk's copy has missed a change: {}", marked.error().message);
}

// attach::mark_copy_lost() removes the file. What it listed must then not be written back.
void IncomingCopy::heed_loss() {
  if (has_file_ && ::access(attach::progress_path(socket_).c_str(), F_OK) != 0 && errno == ENOENT)
    forget(0, disk_bytes_);
}

// The file may list a part of the range. Removing it takes neither room nor a descriptor.
void IncomingCopy::forget(uint64_t offset, uint64_t length) {
  copied_.subtract(Interval::right_open(offset, offset + length));
  has_file_ = false;
  saved_ranges_ = 0;
  ::unlink(attach::progress_path(socket_).c_str());
}

Result<> IncomingCopy::load() {
  const std::string path = attach::progress_path(socket_);
  const Fd file(::open(path.c_str(), O_RDONLY | O_CLOEXEC | O_NOFOLLOW));
  if (!file && errno == ENOENT) return {};
  if (!file) return fail_errno("cannot open " + path);
  has_file_ = true;
  std::vector<Range> ranges(tuning::kNbdMaxCopiedRanges);
  while (const ssize_t length = ::read(file.get(), ranges.data(), ranges.size() * sizeof(Range))) {
    if (length < 0) return fail_errno("cannot read " + path);
    for (const auto [first, end] : std::span(ranges).first(length / sizeof(Range)))
      copied_.add(Interval::right_open(first, end));
  }
  return {};
}

Result<> IncomingCopy::save(uint64_t offset, uint64_t length) {
  std::vector<Range> ranges;
  if (saved_ranges_ > 0 && saved_ranges_ < 2 * copied_.iterative_size()) {
    ranges.push_back({offset, offset + length});
  } else {
    saved_ranges_ = 0;
    for (const auto& range : copied_) ranges.push_back({range.lower(), range.upper()});
  }
  const auto position = static_cast<off_t>(saved_ranges_ * sizeof(Range));
  saved_ranges_ += ranges.size();
  const std::string path = attach::progress_path(socket_);
  const int creates = has_file_ ? 0 : O_CREAT;
  const Fd file(::open(path.c_str(), O_WRONLY | creates | O_CLOEXEC | O_NOFOLLOW, 0600));
  if (file) has_file_ = true;
  const size_t bytes = ranges.size() * sizeof(Range);
  if (file && std::cmp_equal(::pwrite(file.get(), ranges.data(), bytes, position), bytes))
    return {};
  return fail_errno("cannot write " + path);
}

Result<> IncomingCopy::add(uint64_t offset, uint64_t length) {
  heed_loss();
  copied_.add(Interval::right_open(offset, offset + length));
  const Result<> noted = note_progress(offset, length);
  if (noted) return noted;
  heed_loss();  // It may be why.
  forget(offset, length);
  return noted;
}

Result<> IncomingCopy::note_progress(uint64_t offset, uint64_t length) {
  if (copied_.iterative_size() >
      std::max(tuning::kNbdMaxCopiedRanges, disk_bytes_ / tuning::kNbdCopiedClusterBytes))
    return fail(Code::io, "the copy of the disk is in too many pieces");
  if (!boost::icl::contains(copied_, Interval::right_open(0, disk_bytes_)))
    return save(offset, length);
  const Result<> marked = attach::write_guard(socket_, CopyState::complete);
  incomplete_ = !marked;
  return marked;
}

}  // namespace tierswap::nbd
