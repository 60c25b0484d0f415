#include "host/store/last_commit.h"

#include <spdlog/spdlog.h>

#include "base/rare_path.h"
#include "host/index/changes.h"
#include "host/store/tuning.h"
#include "journal/superblock.h"

namespace tierswap {
namespace {

// The pool keeps a segment for as long as the index has it.
bool is_still_there(Index& index, PageEntry former) {
  return !former.location.in_pool() || index.segments().contains(former.location.segment());
}

}  // namespace

Task<bool> reads_right(Index& index, LocalLog& local, PageRef page, PageEntry entry) {
  for (int attempt = 0; attempt < tuning::kCorruptRecordAttempts; ++attempt) {
    const Result<Bytes> bytes = co_await local.read_again(entry.location);
    VmState* vm = index.find(page.vm);
    if (bytes && vm && vm->cipher.open(page.page, entry.version, *bytes)) co_return true;
  }
  co_return false;
}

Task<Result<std::set<ExtentId>>> keep_former_records(Machine machine, Index& index,
                                                     IndexWriter& index_writer, LocalLog& local) {
  std::set<ExtentId> extents;
  for (const auto& [page, from, to, fallbacks] : index.end_replay()) {
    // A move may be undone even if it was acknowledged, since the contents are the same.
    if (!from.location.is_stored() || from.version != to.version) continue;
    VmState* vm = index.find(page.vm);
    if (!vm || vm->table.get(page.page) != to) continue;
    if (co_await reads_right(index, local, page, to)) continue;
    if (!is_still_there(index, from)) continue;

    const bool can_return =
        from.location.in_pool() || co_await reads_right(index, local, page, from);
    // If neither record of a move reads right just now, either may be the only good one.
    if (!can_return) {
      if (!co_await answers_reads(machine.nvm)) co_return refuse_unreadable_disk();
      spdlog::warn("the last commit moved a page, and neither of its records reads right");
      pb::HostChange change;
      add_fallback(change, page, from);
      for (const PageEntry earlier : fallbacks) {
        if (!is_still_there(index, earlier)) break;
        add_fallback(change, page, earlier);
        if (earlier.location.is_local()) extents.insert(earlier.location.extent());
      }
      index_writer.append(change);
    } else {
      spdlog::warn("the last commit moved a page to a bad record; it returns to its former place");
      index_writer.set_entry(*vm, page.page, from);
    }
    if (from.location.is_local()) extents.insert(from.location.extent());
  }
  co_return extents;
}

DoubtResolver::DoubtResolver(Loop& loop, Index& index, IndexWriter& index_writer, LocalLog& local)
    : loop_(loop), index_(index), index_writer_(index_writer), local_(local) {
  scope_.spawn(probing_loop());
}

// A record that was written could go bad later, and would then pass for one that was not. So the
// decision does not wait for a guest to ask. Doubts arise only at a start.
Task<> DoubtResolver::probing_loop() {
  for (Retry retry(loop_, tuning::kDoubtProbeRetry); !index_.fallbacks().empty();
       co_await retry.wait()) {
    for (const auto& [page, former] : Index::Fallbacks(index_.fallbacks())) {
      co_await try_to_resolve(page);
    }
  }
  may_have_doubts_ = false;
}

Task<bool> DoubtResolver::resolve(PageRef page) {
  const Time earliest_error = loop_.now() + tuning::kMinUnreadableRecordTime;
  for (Retry retry(loop_, tuning::kUnreadableRecordRetry);; co_await retry.wait()) {
    co_await try_to_resolve(page);
    if (!is_in_doubt(page)) co_return true;
    if (retry.is_exhausted() && loop_.now() >= earliest_error) co_return false;
  }
}

// The latest record that reads right is kept, and none is given up for a local one that does not.
// Any change of the page drops its fallbacks, so while they are there, the page has the entry that
// was checked, and its VM exists.
Task<> DoubtResolver::try_to_resolve(PageRef page) {
  if (!is_in_doubt(page)) co_return;
  PageEntry current = index_.find(page.vm)->table.get(page.page);
  const std::vector<PageEntry> fallbacks = index_.fallbacks_of(page);
  for (auto former = fallbacks.begin(); current.location.is_local(); current = *former++) {
    const bool is_right = co_await reads_right(index_, local_, page, current);
    if (!is_in_doubt(page)) co_return;
    if (is_right) break;
    if (former == fallbacks.end()) co_return;
    rare_path<"host: a write in doubt turns out to be torn">();
  }
  if (VmState& vm = *index_.find(page.vm); !vm.table.is_busy(page.page))
    index_writer_.set_entry(vm, page.page, current);
  co_await index_writer_.durable();
}

}  // namespace tierswap
