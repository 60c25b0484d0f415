// The last step of a demotion: from a copy on two pool nodes to a page that lives there. The shard
// owns one, and only the shard's loop may use it.
//
// A recovery finds only what a catalog lists. So a page stays local, and keeps its record, until
// two nodes have a catalog that lists its copy. Meanwhile it is *departing*: a change to it cancels
// the move, and drops the copy, like a change to a pool page. The journal
// knows which pages are departing before any catalog lists them, so that holds after a restart too.
#pragma once

#include "host/store/page_writer.h"

namespace tierswap {

// A record, and where a move has put its copy.
struct CopiedRecord {
  MovedRecord record;
  PageLocation location;
};

class Departures {
 public:
  // It cancels the departures of an earlier run.
  Departures(Loop& loop, Index& index, IndexWriter& index_writer, Ledger& ledger);

  // Switches the local pages that stay unchanged to their copies, and returns when that is durable.
  // It returns false if the pool takes no catalog, and all pages then stay. The caller has just
  // appended the copies' segment, or its new generation, to the journal, and must keep it from
  // being retired or refilled.
  Task<bool> complete(std::vector<CopiedRecord> copies);

  // Whether a departure that began now would have to wait for the pool to take catalogs again.
  bool is_blocked() const { return !ledger_.can_publish(); }

 private:
  Departure* find(PageRef ref);
  Task<> cancel(std::vector<PageRef> pages);

  Loop& loop_;
  Index& index_;
  IndexWriter& index_writer_;
  Ledger& ledger_;
  Scope scope_;
};

}  // namespace tierswap
