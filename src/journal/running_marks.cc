#include "journal/running_marks.h"

#include "format/plain.h"
#include "journal/extents.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

// The blocks that get this number, in place of the zeros at a mark's end: one of the two marks at
// the ends of an extent, and the block beside the other.
std::vector<NvmWrite> numbered(const std::array<NvmWrite, 2>& marks, uint64_t number) {
  NvmWrite mark = marks[number % 2];
  mark.data.edit().replace(mark.data.size() - sizeof number, sizeof number, view_of(number));
  const std::array twins{marks[1].offset - kBlockSize, marks[0].offset + kBlockSize};
  if (twins[0] <= twins[1]) return {mark};  // The extent has no room for them.
  return {mark, {twins[number % 2], mark.data}};
}

}  // namespace

// A write that is under way may have brought the superblocks back already.
Task<Result<>> RunningMarks::check() {
  watch_until_ = loop_.now() + tuning::kDiskWatchTime;
  for (const uint64_t awaited = begun_; ended_ < awaited;) co_await read_back_.wait();
  if (has_gone_back_)
    co_return fail(Code::lost, "this host's disk has lost writes since its daemon started");
  if (loop_.now() < doubt_until_)
    co_return fail(Code::io, "this host's disk has just failed to read its writes back");
  co_return {};
}

Task<Result<>> RunningMarks::persist(std::vector<NvmWrite> writes, std::array<NvmWrite, 2> marks) {
  const uint64_t number = ++begun_;
  const std::vector<NvmWrite> previous = numbered(marks, number - 1);
  // The start has written no twins, and one of its marks may have gone bad long ago.
  if (number == 1 && co_await is_any_on_disk({marks.begin(), marks.end()}) == true)
    writes.insert(writes.begin(), previous.begin(), previous.end());
  for (NvmWrite& mark : numbered(marks, number)) writes.insert(writes.begin(), std::move(mark));
  Result<> persisted = co_await nvm_.persist(std::move(writes));
  const std::optional<bool> is_kept = co_await is_any_on_disk(previous);
  has_gone_back_ |= is_kept == false;
  if (!is_kept.has_value()) doubt_until_ = loop_.now() + tuning::kDiskWatchTime;
  ended_ = begun_;
  read_back_.notify();
  co_return persisted;
}

Task<std::optional<bool>> RunningMarks::is_any_on_disk(std::vector<NvmWrite> marks) const {
  std::optional<bool> found;
  for (const NvmWrite& mark : marks) {
    Result<Bytes> read = co_await nvm_.read_uncached(mark.offset, mark.data.size());
    if (read != mark.data.view()) read = co_await nvm_.read_again(mark.offset, mark.data.size());
    if (read == mark.data.view()) co_return true;
    if (read) found = false;
  }
  co_return found;
}

}  // namespace tierswap
