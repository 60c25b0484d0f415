// How much of the disk the log may take, and how it is kept from running out.
//
// The log must always have room to finish a dump, because only a dump lets it drop anything. The
// plan keeps that room back from data, with some to spare for the changes between dumps. Commits
// that would break into it all the same wait for a dump: see make_room().
#include "journal/journal.h"

namespace tierswap {
namespace {

constexpr uint64_t kLeastCheckpointPerCommit = 32 * kKiB;
constexpr uint64_t kUrgentCheckpointPerCommit = 4 * kMiB;

// Beside two dumps, for the changes from one dump's start to the next. Unless the owner has set a
// limit, it is enough for a commit that changes the whole state.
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
  const uint64_t slack = std::min(machine_.nvm.size() / 256, 16 * kMiB);
  return log_.extents_per_step() +
         divide_up(log_bytes_for(checkpoint) + changes + slack, extent_bytes());
}

// The plan is the old log, a dump, the changes during it, and one full commit. More is needed while
// the log is longer than planned, as it is after the state has shrunk.
uint32_t Journal::log_budget() const {
  const uint64_t checkpoint = state_.checkpoint_bytes();
  const uint64_t changes = spare_room(checkpoint, max_spare_bytes_) / 3;
  const uint32_t planned =
      extents_before_checkpoint() +
      divide_up(log_bytes_for(checkpoint + full_commit_bytes()) + changes, extent_bytes());
  const uint32_t needed =
      log_.extent_count() +
      divide_up(log_bytes_for(undumped_bytes() + full_commit_bytes()), extent_bytes());
  return 2 * log_.extents_per_step() + std::max(planned, needed);
}

uint64_t Journal::full_commit_bytes() const {
  return std::min(machine_.nvm.size() / 256, 8 * kMiB);
}

uint64_t Journal::undumped_bytes() const {
  return checkpoint_start_ ? std::min(most_undumped_, state_.checkpoint_bytes())
                           : state_.checkpoint_bytes();
}

// What they change may lie in the part that is still to be dumped.
void Journal::apply_changes(const pb::Commit& commit) {
  const uint64_t checkpoint_bytes_before = state_.checkpoint_bytes();
  uint64_t changed = 0;
  for (const Bytes& change : commit.changes()) {
    state_.apply(change);
    changed += change.size();
  }
  for (const Bytes& piece : commit.checkpoint())
    most_undumped_ -= std::min(most_undumped_, piece.size());
  most_undumped_ += std::max(checkpoint_bytes_before + changed, state_.checkpoint_bytes()) -
                    checkpoint_bytes_before;
}

// A change counts twice: it is logged, and may have to be dumped too.
bool Journal::can_checkpoint_after(const pb::Commit& commit) const {
  const uint64_t needed = log_bytes_for(undumped_bytes() + 2 * commit.ByteSizeLong());
  return extents_.free_count() >= log_.extents_per_step() + divide_up(needed, extent_bytes());
}

// Ends the dump that is under way. If that is not enough, one more leaves the log as short as it
// can be. The first commit of an incarnation is small, and nothing may go before it.
Task<> Journal::make_room(const pb::Commit& waiting) {
  for (int dumps = checkpoint_start_ ? 2 : 1; dumps > 0; --dumps) {
    if (incarnation_ != counter_.incarnation || can_checkpoint_after(waiting)) break;
    do {
      Batch alone;
      add_checkpoint_pieces(alone.commit, kUrgentCheckpointPerCommit);
      co_await commit(std::move(alone));
    } while (checkpoint_start_);
  }
}

// The pieces outweigh the changes by enough that these stay within their share of the plan.
void Journal::advance_checkpoint(pb::Commit& commit) {
  if (!checkpoint_start_ && log_.extent_count() <= extents_before_checkpoint()) return;
  const uint64_t checkpoint = state_.checkpoint_bytes() + 1;
  const uint64_t ratio =
      divide_up(3 * log_bytes_for(checkpoint), spare_room(checkpoint, max_spare_bytes_));
  const uint64_t with_padding = commit.ByteSizeLong() + kSectorSize;
  add_checkpoint_pieces(
      commit, std::max(std::min(kLeastCheckpointPerCommit, extent_bytes()), ratio * with_padding));
}

uint32_t Journal::free_extents() const {
  return extents_.free_count() - std::min(kept_back(), extents_.free_count());
}

uint32_t Journal::data_extents() const {
  return extent_count() - std::min(log_budget(), extent_count());
}

}  // namespace tierswap
