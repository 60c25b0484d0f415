// Finds out that a disk has been overwritten under its running journal, although later commits
// bring the superblocks back. The journal owns it.
//
// Each write to the disk also numbers one of two start marks, in turn, and then the other is read
// back. So whatever undoes a write undoes a number, which is read before it is written again. That
// costs a block and a read each time, so it goes on only while somebody keeps asking.
#pragma once

#include <array>
#include <optional>

#include "io/nvm.h"
#include "io/signal.h"

namespace tierswap {

class RunningMarks {
 public:
  RunningMarks(Loop& loop, Nvm& nvm) : loop_(loop), nvm_(nvm), read_back_(loop) {}

  // Whether every write that was watched is still on the disk. The next ones are watched too.
  Task<Result<>> check();
  bool is_watching() const { return loop_.now() < watch_until_; }
  // As in Nvm, one call at a time. `marks` are as the start has written them.
  Task<Result<>> persist(std::vector<NvmWrite> writes, std::array<NvmWrite, 2> marks);

 private:
  Task<std::optional<bool>> is_on_disk(NvmWrite mark) const;  // Nothing if it cannot be read.

  Loop& loop_;
  Nvm& nvm_;
  Time watch_until_ = Time::min();
  std::array<uint64_t, 2> numbers_{};
  size_t next_ = 0;  // The mark to number.
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  bool has_gone_back_ = false;
  Signal read_back_;
};

}  // namespace tierswap
