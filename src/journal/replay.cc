// How a journal starts: everything from reading the superblock to the first commit.
#include <fmt/format.h>

#include "base/rare_path.h"
#include "base/size.h"
#include "format/checksum.h"
#include "io/salvage.h"
#include "journal/journal.h"
#include "journal/superblock.h"

namespace tierswap {

Task<Result<>> Journal::open() {
  constexpr uint32_t kFewestExtents = 24;
  if (extents_.count() < kFewestExtents) {
    co_return fail(Code::invalid, fmt::format("the NVM is too small; give it at least {}",
                                              format_size((kFewestExtents + 1) * extent_bytes())));
  }
  superblock_.set_log_offset(Extents::kFirstOffset);
  superblock_.set_log_seed(machine_.loop.random());
  const auto found = co_await read_superblock(machine_.nvm, superblock_);
  if (!found) co_return fail(found);
  superblock_ = found->value_or(superblock_);

  // What a crashed process wrote can be read without being durable, so it is written again.
  const auto rewritten = co_await machine_.nvm.persist(superblock_writes(superblock_));
  if (!rewritten) co_return rewritten;
  if (const auto replayed = co_await replay(); !replayed) co_return replayed;
  if (mark_.commits < superblock_.whole_at_commit()) mark_.incarnation = 0;
  if (dump_start_) rare_path<"journal: a dump is resumed">();
  if (whole_dump_start_ && whole_dump_start_->seed != superblock_.log_seed()) {
    rare_path<"journal: a whole dump is found after the log's start">();
    co_await restart_log_at(*whole_dump_start_);
  }
  co_return {};
}

Task<Result<>> Journal::replay() {
  log_.start_at({superblock_.log_offset(), superblock_.log_seed()});
  std::optional<FrameLog::Entry> last;
  while (auto next = co_await log_.read(last ? last->end : log_.end())) {
    if (last) accept(*last);  // A successor proves that it was synced.
    last = std::move(next);
  }
  if (log_.end_is_in_doubt()) co_return too_unreadable();
  if (!last) co_return {};
  co_return co_await settle_last(std::move(*last));
}

// The last commit may be torn, or whole but never synced. It is dropped, or made durable.
Task<Result<>> Journal::settle_last(FrameLog::Entry last) {
  const DiskMark mark{last.commit.incarnation(), last.commit.number()};
  const bool acknowledged = machine_.witness.read() >= mark;
  std::vector<NvmWrite> writes = last.frames;
  for (const auto& data : last.commit.data()) {
    auto [bytes, unreadable] = co_await salvage(machine_.nvm, data.offset(), data.length());
    if (unreadable.size() > 1) co_return too_unreadable();
    if (!acknowledged && checksum(bytes) != data.checksum()) {
      rare_path<"journal: a commit with torn data is dropped">();
      co_return {};
    }
    // What could not be read may yet be there, and was synced if it was acknowledged.
    if (unreadable.empty() || !acknowledged) writes.push_back({data.offset(), std::move(bytes)});
  }
  const auto rewritten = co_await machine_.nvm.persist(std::move(writes));
  if (rewritten) accept(last);
  co_return rewritten;
}

void Journal::accept(const FrameLog::Entry& entry) {
  follow_dump(entry.commit);
  log_.accept(entry);
  for (const Bytes& piece : entry.commit.dump()) state_.apply(piece);
  for (const Bytes& change : entry.commit.changes()) state_.apply(change);
  mark_ = {entry.commit.incarnation(), entry.commit.number()};

  last_written_.clear();
  for (const auto& data : entry.commit.data()) {
    for (uint64_t at = data.offset(); at < data.offset() + data.length();
         at += extents_.room_after(at)) {
      last_written_.push_back(extents_.at(at));
    }
  }
}

// A dump goes on where a crash cut it short. The log has room for only one, so a node that began
// anew at each restart could fill its disk and never start again.
void Journal::follow_dump(const pb::Commit& commit) {
  if (commit.begins_dump()) {
    dump_start_ = log_.end();
    state_.begin_dump();
  }
  if (commit.ends_dump()) {
    whole_dump_start_ = std::exchange(dump_start_, std::nullopt);
  } else if (!commit.dump().empty()) {
    state_.resume_dump(*commit.dump().rbegin());
  }
}

void Journal::claim(ExtentId extent) { extents_.claim(extent); }

void Journal::start() {
  for (const ExtentId extent : std::exchange(last_written_, {})) {
    if (extents_.claim(extent)) release(extent);
  }
  extents_.free_unclaimed();
  log_.end_reading();
}

}  // namespace tierswap
