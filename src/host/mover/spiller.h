// Writes a storm's new pages straight to the pool while local NVM is full. Otherwise each would be
// written locally, and another read back and demoted to make room for it. The shard owns one, and
// only the shard's loop may use it.
//
// Like a move, it takes no lock. It uploads a segment, and then points to it only those pages that
// are still wanted and still have no record.
#pragma once

#include "host/mover/move_batch.h"

namespace tierswap {

class Spiller {
 public:
  Spiller(Loop& loop, IndexWriter& index_writer, LocalLog& local, const PoolRoom& pool_room,
          BatchUploader& uploader, MoverStats& stats)
      : loop_(loop),
        index_writer_(index_writer),
        local_(local),
        pool_room_(pool_room),
        uploader_(uploader),
        stats_(stats) {}

  bool should_take(const VmState& vm, std::span<const SealedPage> pages) const;
  // Returns how many of the pages, from the first on, are durable. The rest are unchanged.
  Task<size_t> store(VmState& vm, std::span<const SealedPage> pages);

 private:
  struct Request {
    VmState* vm = nullptr;  // Null once the caller has gone.
    std::span<const SealedPage> pages;
    size_t stored = 0;
    Promise<> ended;
  };
  // What becomes one segment.
  struct Group {
    Bytes data;
    std::vector<MovedRecord> records;
    std::vector<std::shared_ptr<Request>> requests;  // One for each record.
  };

  Task<> send(std::shared_ptr<Group> group);
  void place(Request& request, PageNo page, PageLocation location);

  Loop& loop_;
  IndexWriter& index_writer_;
  LocalLog& local_;
  const PoolRoom& pool_room_;
  BatchUploader& uploader_;
  MoverStats& stats_;
  std::shared_ptr<Group> open_;
  Signal filled_{loop_};
  Scope scope_;
};

}  // namespace tierswap
