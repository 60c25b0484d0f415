// A run of commits, as frames in a chain of extents. It is read once from its start, and then only
// appended to and trimmed.
#pragma once

#include "base/task.h"
#include "format/journal.pb.h"
#include "io/salvage.h"
#include "journal/extents.h"

namespace tierswap {

struct LogPosition {
  uint64_t offset = 0;
  uint64_t seed = 0;
};

class FrameLog {
 public:
  struct Entry {
    pb::Commit commit;
    std::vector<NvmWrite> frames;  // As they should be on disk.
    LogPosition end;
  };

  FrameLog(Nvm& nvm, Extents& extents) : nvm_(nvm), extents_(extents) {}

  void start_at(LogPosition start);
  // The commit at `position`, or nothing where the log ends.
  Task<std::optional<Entry>> read(LogPosition position);
  // Makes the next commit that was read part of the log.
  void accept(const Entry& entry);

  // Whether the last read may have found nothing only because the disk would not give it.
  bool end_is_in_doubt() const;
  void end_reading();

  // Adds the commit's frames to `writes`. Fails if the disk has no extent left.
  Result<> append(const pb::Commit& commit, std::vector<NvmWrite>& writes);
  // Forgets what lies before `start`, and returns the extents that held it.
  std::vector<ExtentId> trim(LogPosition start);

  LogPosition end() const { return end_; }
  uint32_t extent_count() const { return chain_.size(); }

 private:
  Task<ByteView> read_ahead(uint64_t offset);
  void extend_to(uint64_t offset);

  Nvm& nvm_;
  Extents& extents_;
  std::deque<ExtentId> chain_;
  LogPosition end_;
  std::optional<ExtentId> buffered_;
  Salvaged buffer_;
  uint64_t last_frame_sought_ = 0;
};

}  // namespace tierswap
