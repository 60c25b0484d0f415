// Only a start needs the log, and by then it is too late to mend a frame that both copies have
// lost. So a running journal reads its log back from time to time. The state is in memory, and one
// checkpoint replaces all of the log, however bad.
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "journal/journal.h"
#include "journal/superblock.h"
#include "journal/tuning.h"

namespace tierswap {

Task<> Journal::scrub_loop() {
  for (;;) {
    co_await machine_.loop.sleep(tuning::kLogScrubInterval);
    if (!co_await has_damaged_log()) continue;
    // A disk that is away, or has been replaced, gains nothing from a checkpoint. The start marks
    // are not asked, since they can go bad too: one with our latest superblock takes our commits.
    const Result<> there = co_await check_still_there(machine_.nvm, {}, counter_.commits);
    if (!there) {
      spdlog::warn("the journal has a bad block, and is not written anew: {}",
                   there.error().message);
      continue;
    }
    rare_path<"journal: a damaged log is replaced by a checkpoint">();
    spdlog::warn("the journal has a bad block on this disk; writing it anew");
    wants_checkpoint_ = true;
    note_work();
  }
}

// A trim ends the pass. It frees the extents that were to be read, and what it leaves is new.
Task<bool> Journal::has_damaged_log() {
  const LogPosition start = log_start();
  const uint64_t last_commit = counter_.commits;
  for (LogPosition position = start; position.commit <= last_commit;) {
    const bool is_intact = co_await log_.check_frames(position, last_commit);
    if (log_start().commit != start.commit) break;
    if (!is_intact) co_return true;
    co_await machine_.loop.sleep(tuning::kLogScrubStepDelay);
  }
  co_return false;
}

}  // namespace tierswap
