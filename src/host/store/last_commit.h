// What a host does about a page that the last commit before a start moved to a bad record. The
// former record has the same contents, and is still there. See journal/215.
//
// If the former record is good, the page returns to it at once. If neither reads right, the page is
// in doubt: the index keeps the former entry as the page's fallback, and the page is an error until
// one of them does. A commit that gave a page new contents is never undone.
#pragma once

#include <atomic>

#include "host/store/local_log.h"

namespace tierswap {

// Whether the device has a good record for that local entry. It tries a few times.
Task<bool> reads_right(Index& index, LocalLog& local, PageRef page, PageEntry entry);

// Adds those returns and fallbacks to the next commit, and returns the extents that they keep in
// use. Call it after the replay, before any extent is claimed: a former record's place is not
// reused until another commit has followed.
Task<Result<std::set<ExtentId>>> keep_former_records(Machine machine, Index& index,
                                                     IndexWriter& index_writer, LocalLog& local);

// Ends the doubt about each page that has a fallback, as soon as one of its records reads right.
// The shard owns one, and only the shard's loop may use it.
class DoubtResolver {
 public:
  DoubtResolver(Loop& loop, Index& index, IndexWriter& index_writer, LocalLog& local);

  bool is_in_doubt(PageRef page) const { return index_.fallbacks().contains(page); }
  // Of any page. Unlike the rest, this may be called from any thread.
  bool may_have_doubts() const { return may_have_doubts_; }
  // Tries for as long as a swap-in tries an unreadable record. Returns whether the doubt has ended.
  // The decision is durable by then, so no later one can contradict what a guest has read.
  Task<bool> resolve(PageRef page);

 private:
  Task<> try_to_resolve(PageRef page);
  Task<> probing_loop();

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  LocalLog& local_;
  std::atomic<bool> may_have_doubts_ = true;
  Scope scope_;
};

}  // namespace tierswap
