// Answers an owner's short read on the thread of its connection, without waking the node's loop.
// Each such thread has one. It is only a shortcut: it leaves every error and every unusual case to
// the loop.
//
// It goes by the durable state. A fence or a drop that is still pending has not been acknowledged,
// so a read that overlooks it is as good as one that came just before it.
#pragma once

#include "pool/store/segment_store.h"

namespace tierswap {

class SegmentReader {
 public:
  SegmentReader(Loop& loop, const PoolState& state, const SegmentStore& store, Nvm::Reader reader)
      : loop_(loop),
        state_(state),
        store_(store),
        reads_(
            loop,
            [reader = std::move(reader)](const SegmentReadQueue::Read& it) {
              return read_each(reader, it.runs, it.cache);
            },
            &store.reads()) {}

  // Only once the journal has been opened. The caller must be the request's owner.
  Task<std::optional<pb::Reply>> try_read(const pb::Request& request);

 private:
  struct Place {
    std::vector<ByteRange> runs;
    StoredSegment segment;  // Only its generation, its mask and its omissions.
  };

  std::optional<Place> locate(const pb::Request& request) const;
  Task<Result<Bytes>> read_in_time(SegmentReadQueue::Read wanted);

  Loop& loop_;
  const PoolState& state_;
  const SegmentStore& store_;
  SegmentReadQueue reads_;
};

}  // namespace tierswap
