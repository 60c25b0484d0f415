// Only a start needs the log, and by then it is too late to mend a frame that both copies have
// lost. So a running journal reads its log back from time to time. The state is in memory, and one
// checkpoint replaces all of the log, however bad. Any commit replaces the superblocks, but an idle
// node makes none.
#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "journal/journal.h"
#include "journal/superblock.h"
#include "journal/tuning.h"

namespace tierswap {

Task<> Journal::scrub_loop() {
  for (;;) {
    co_await machine_.loop.sleep(tuning::kLogScrubInterval);
    const bool is_log_damaged = co_await has_damaged_log();
    if (!is_log_damaged && co_await has_every_superblock(machine_.nvm)) continue;
    // A disk that is away, or has been replaced, gains nothing from a checkpoint. The start marks
    // are not asked, since they can go bad too: one with our latest superblock takes our commits.
    const Result<> there = co_await check_still_there(machine_.nvm, {}, counter_.commits);
    if (!there) {
      spdlog::warn("the journal has a bad block, and is not written anew: {}",
                   there.error().message);
      continue;
    }
    if (is_log_damaged) rare_path<"journal: a damaged log is replaced by a checkpoint">();
    spdlog::warn("the journal has a bad block on this disk; writing it anew");
    wants_checkpoint_ |= is_log_damaged;
    note_work();
  }
}

// A trim ends the pass. It frees the extents that were to be read, and what it leaves is new.
Task<bool> Journal::has_damaged_log() {
  const LogPosition start = log_start();
  const uint64_t last_commit = counter_.commits;
  LogPosition position = start;
  while (position.commit <= last_commit) {
    const bool is_intact = co_await log_.check_frames(position, last_commit);
    if (log_start().commit != start.commit) co_return false;
    if (!is_intact) co_return true;
    co_await machine_.loop.sleep(tuning::kLogScrubStepDelay);
  }
  // A start must also see that no further commit follows.
  const bool has_end = co_await log_.is_readable_at(position);
  co_return !has_end && log_start().commit == start.commit;
}

}  // namespace tierswap
