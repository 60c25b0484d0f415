// Finds out that a disk has been overwritten under its running journal, although later commits
// bring the superblocks back. The journal owns it.
//
// Each write to the disk also numbers one of two pairs of start marks, in turn, and then the other
// is read back. So whatever undoes a write undoes a number, which is read before it is written
// again. Either mark of a pair will do, so that a bad block neither passes for a loss nor hides
// one. That costs two blocks and a read each time, so it goes on only while somebody keeps asking.
#pragma once

#include <array>
#include <optional>

#include "io/nvm.h"
#include "io/signal.h"

namespace tierswap {

class RunningMarks {
 public:
  RunningMarks(Loop& loop, Nvm& nvm) : loop_(loop), nvm_(nvm), read_back_(loop) {}

  // Whether every write that was watched is still on the disk. The next ones are watched too. It
  // fails with `lost` if one is not, and with `io` for a while after one could not be read.
  Task<Result<>> check();
  bool is_watching() const { return loop_.now() < watch_until_; }
  // As in Nvm, one call at a time. `marks` are as the start has written them.
  Task<Result<>> persist(std::vector<NvmWrite> writes, std::array<NvmWrite, 2> marks);

 private:
  // Nothing if none can be read.
  Task<std::optional<bool>> is_any_on_disk(std::vector<NvmWrite> marks) const;

  Loop& loop_;
  Nvm& nvm_;
  Time watch_until_ = Time::min();
  Time doubt_until_ = Time::min();  // After an unreadable pair, until each watcher has asked again.
  uint64_t begun_ = 0;
  uint64_t ended_ = 0;
  bool has_gone_back_ = false;
  Signal read_back_;
};

}  // namespace tierswap
