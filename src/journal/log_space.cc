// How much of the disk the log may take, and how it is kept from running out.
//
// The log must always have space to finish a checkpoint, because only a checkpoint lets it drop
// anything. log_budget() reserves that space, and some more for the changes between checkpoints. A
// commit that would still break into the reserve waits for a checkpoint: see make_room().
#include "journal/journal.h"
#include "journal/tuning.h"

namespace tierswap {
namespace {

// The log space beyond two checkpoints, for the changes from the start of one to the next. Unless
// the owner has set a limit, it is enough for a commit that changes the whole state.
uint64_t spare_room(uint64_t checkpoint_bytes, uint64_t max_spare_bytes) {
  return std::min(log_bytes_for(checkpoint_bytes) * 3 / 2, max_spare_bytes);
}

}  // namespace

uint64_t Journal::room_for_state(uint64_t checkpoint_bytes, uint64_t max_spare_bytes) {
  return 2 * log_bytes_for(checkpoint_bytes) + spare_room(checkpoint_bytes, max_spare_bytes);
}

uint32_t Journal::extents_before_checkpoint() const {
  const uint64_t checkpoint = state_.checkpoint_bytes();
  const uint64_t changes = spare_room(checkpoint, max_spare_bytes_) * 2 / 3;
  const uint64_t slack = std::min(machine_.nvm.size() / 256, tuning::kMaxLogSlackBytes);
  return log_.extents_per_step() +
         divide_up(log_bytes_for(checkpoint) + changes + slack, extent_bytes());
}

// The budget covers the old log, a checkpoint, the changes during it, and one full commit. More is
// needed while the log is longer than planned, as it is after the state has shrunk.
uint32_t Journal::log_budget() const {
  const uint64_t checkpoint = state_.checkpoint_bytes();
  const uint64_t changes = spare_room(checkpoint, max_spare_bytes_) / 3;
  const uint32_t planned =
      extents_before_checkpoint() +
      divide_up(log_bytes_for(checkpoint + full_commit_bytes()) + changes, extent_bytes());
  const uint32_t needed =
      log_.extent_count() +
      divide_up(log_bytes_for(checkpoint_bytes_left() + full_commit_bytes()), extent_bytes());
  return 2 * log_.extents_per_step() + std::max(planned, needed);
}

uint64_t Journal::full_commit_bytes() const {
  return std::min(machine_.nvm.size() / 256, tuning::kMaxFullCommitBytes);
}

uint64_t Journal::checkpoint_bytes_left() const {
  return checkpoint_start_ ? std::min(max_checkpoint_bytes_left_, state_.checkpoint_bytes())
                           : state_.checkpoint_bytes();
}

// Also updates the bound on what is left of the checkpoint, since a change may add to that part.
void Journal::apply_changes(const pb::Commit& commit) {
  const uint64_t checkpoint_bytes_before = state_.checkpoint_bytes();
  uint64_t changed = 0;
  for (const Bytes& change : commit.changes()) {
    state_.apply(change);
    changed += change.size();
  }
  for (const Bytes& piece : commit.checkpoint())
    max_checkpoint_bytes_left_ -= std::min(max_checkpoint_bytes_left_, piece.size());
  max_checkpoint_bytes_left_ +=
      std::max(checkpoint_bytes_before + changed, state_.checkpoint_bytes()) -
      checkpoint_bytes_before;
}

// A change counts twice: it is logged, and may add to the checkpoint too.
bool Journal::can_checkpoint_after(const pb::Commit& commit) const {
  const uint64_t needed = log_bytes_for(checkpoint_bytes_left() + 2 * commit.ByteSizeLong());
  return extents_.free_count() >= log_.extents_per_step() + divide_up(needed, extent_bytes());
}

// Finishes the checkpoint that is under way. If that is not enough, one more leaves the log as
// short as it can be. The first commit of an incarnation is small, and nothing may go before it.
Task<> Journal::make_room(const pb::Commit& waiting) {
  for (int checkpoints = checkpoint_start_ ? 2 : 1; checkpoints > 0; --checkpoints) {
    if (incarnation_ != counter_.incarnation || can_checkpoint_after(waiting)) break;
    do {
      Batch alone;
      add_checkpoint_pieces(alone.commit, tuning::kUrgentCheckpointBytesPerCommit);
      co_await commit(std::move(alone));
    } while (checkpoint_start_);
  }
}

// Adds checkpoint pieces in proportion to the commit's size, so that the checkpoint finishes before
// the changes have used up their share of the budget.
void Journal::advance_checkpoint(pb::Commit& commit) {
  const bool is_due = wants_checkpoint_ || log_.extent_count() > extents_before_checkpoint();
  if (!checkpoint_start_ && !is_due) return;
  const uint64_t checkpoint = state_.checkpoint_bytes() + 1;
  const uint64_t ratio =
      divide_up(3 * log_bytes_for(checkpoint), spare_room(checkpoint, max_spare_bytes_));
  const uint64_t with_padding = commit.ByteSizeLong() + kSectorSize;
  add_checkpoint_pieces(commit,
                        std::max(std::min(tuning::kMinCheckpointBytesPerCommit, extent_bytes()),
                                 ratio * with_padding));
}

uint32_t Journal::free_extents() const {
  return extents_.free_count() - std::min(reserved_extents(), extents_.free_count());
}

uint32_t Journal::data_extents() const {
  return extent_count() - std::min(log_budget() + set_aside_, extent_count());
}

}  // namespace tierswap
