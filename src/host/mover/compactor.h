// Reclaims pool space, by copying the live records of several segments into a new one, or back to
// local NVM if that has room to spare and the pool has none. The shard owns one, which works in the
// background on the shard's loop.
//
// The emptied segments are freed by the next catalog. A segment is left as it is for as long as no
// node has a good copy of one of its live records. Only a copy of it that has missed a refill is
// emptied and dropped even then.
#pragma once

#include "host/mover/demoter.h"
#include "host/mover/source_chooser.h"
#include "host/store/page_writer.h"

namespace tierswap {

class Compactor {
 public:
  Compactor(Loop& loop, Index& index, const PoolRoom& pool_room, PoolReader& reader,
            CatalogPublisher& catalog, PageWriter& writer, BatchUploader& uploader,
            Refiller& refiller, const Demoter& demoter, SourceChooser::Limits limits,
            MoverStats& stats);

 private:
  Task<> compaction_loop();
  Task<> probing_loop();
  Task<MoveBatch> collect_all(std::vector<Serial> names);
  Task<bool> take_back(std::vector<Serial> names);
  Task<bool> compact(std::vector<Serial> names);
  Task<bool> upload(MoveBatch& batch);
  Task<> empty_outdated_copy(Serial name, Serial missed_generation = {});
  Task<bool> publish();
  Task<Result<>> collect(Serial name, MoveBatch& batch);
  Task<Result<>> collect(const Segment& segment, const Summary& summary, MoveBatch& batch);
  Task<Result<ByteView>> read(Serial name, uint32_t offset, uint32_t length,
                              const MovedRecord* expected, MoveBatch& batch);

  Loop& loop_;
  Index& index_;
  const PoolRoom& pool_room_;
  PoolReader& reader_;
  CatalogPublisher& catalog_;
  PageWriter& writer_;
  BatchUploader& uploader_;
  Refiller& refiller_;
  const Demoter& demoter_;
  MoverStats& stats_;
  SourceChooser chooser_;
  uint32_t consecutive_refusals_ = 0;
  Scope scope_;
};

}  // namespace tierswap
