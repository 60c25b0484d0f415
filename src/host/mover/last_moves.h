// The journal keeps a last commit whose data it cannot read, because the commit may have been
// acknowledged. That must not cost the pages which the commit only moved: their former places are
// not reused until another commit has followed. See journal/142.
#pragma once

#include "host/store/local_log.h"

namespace tierswap {

// Points each page that the last commit moved to a bad local record back to its former place, as
// part of the next commit. Returns the extents that these pages return to. Call it after the
// replay, before any extent is claimed.
Task<Result<std::set<ExtentId>>> undo_failed_moves(Nvm& nvm, Index& index,
                                                   IndexWriter& index_writer, LocalLog& local);

}  // namespace tierswap
