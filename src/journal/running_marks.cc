#include "journal/running_marks.h"

#include "format/plain.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

// A start mark ends in zeros.
NvmWrite numbered(NvmWrite mark, uint64_t number) {
  mark.data.replace(mark.data.size() - sizeof number, sizeof number, view_of(number));
  return mark;
}

}  // namespace

// A write that is under way may have brought the superblocks back already.
Task<Result<>> RunningMarks::check() {
  watch_until_ = loop_.now() + tuning::kDiskWatchTime;
  for (const uint64_t awaited = begun_; ended_ < awaited;) co_await read_back_.wait();
  if (!has_gone_back_) co_return {};
  co_return fail(Code::lost, "this host's disk has lost writes since its daemon started");
}

Task<Result<>> RunningMarks::persist(std::vector<NvmWrite> writes, std::array<NvmWrite, 2> marks) {
  // One of them may have gone bad long ago.
  if (begun_ == 0) next_ = co_await is_on_disk(marks[0]) == true ? 1 : 0;
  const size_t written = next_;
  const size_t other = 1 - written;
  numbers_[written] = ++begun_;
  writes.insert(writes.begin(), numbered(marks[written], begun_));
  Result<> persisted = co_await nvm_.persist(std::move(writes));
  const std::optional<bool> is_kept = co_await is_on_disk(numbered(marks[other], numbers_[other]));
  has_gone_back_ |= is_kept == false;
  next_ = is_kept.has_value() ? other : written;
  ended_ = begun_;
  read_back_.notify();
  co_return persisted;
}

Task<std::optional<bool>> RunningMarks::is_on_disk(NvmWrite mark) const {
  Result<Bytes> read = co_await nvm_.read_uncached(mark.offset, mark.data.size());
  if (read != mark.data) read = co_await nvm_.read_again(mark.offset, mark.data.size());
  if (!read) co_return std::nullopt;
  co_return *read == mark.data;
}

}  // namespace tierswap
