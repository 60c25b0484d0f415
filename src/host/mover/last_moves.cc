#include "host/mover/last_moves.h"

#include <spdlog/spdlog.h>

#include "host/mover/move_batch.h"
#include "journal/superblock.h"

namespace tierswap {
namespace {

Task<bool> is_intact(Index& index, LocalLog& local, PageRef page, PageEntry entry) {
  const Result<Bytes> bytes = co_await local.read(entry.location);
  co_return bytes.has_value() && is_authentic(index, {page, entry, *bytes});
}

}  // namespace

Task<Result<std::set<ExtentId>>> undo_failed_moves(Nvm& nvm, Index& index,
                                                   IndexWriter& index_writer, LocalLog& local) {
  std::set<ExtentId> extents;
  for (const auto& [page, from, to] : index.end_replay()) {
    VmState* vm = if_unchanged(index, {page, to});
    if (!vm || co_await is_intact(index, local, page, to)) continue;
    if (from.location.in_pool()) {
      // The pool keeps a segment for as long as the index has it.
      if (!index.segments().contains(from.location.segment())) continue;
    } else if (co_await is_intact(index, local, page, from)) {
      extents.insert(from.location.extent());
    } else {
      // The cleaner may have rebuilt the record from DRAM, so the new one is the better hope.
      if (!co_await answers_reads(nvm)) co_return refuse_unreadable_disk();
      continue;
    }
    spdlog::warn("the last commit moved a page to a bad record; it returns to its former place");
    index_writer.set_entry(*vm, page.page, from);
  }
  co_return extents;
}

}  // namespace tierswap
