// Limits the segments that one host has under way to what the pool has lately stored for it in
// `kHostWindowTime`. The uploader owns it, on the shard's loop.
//
// Permits allow a segment for each pair of nodes, however slow they are. If one host took them all,
// each node would store its share in one long commit. Room would then come seconds apart, and
// guests would stop and go (journal/4202).
#pragma once

#include "base/fading_sum.h"
#include "base/result.h"
#include "host/pool_client/tuning.h"
#include "host/pool_client/waiting_line.h"

namespace tierswap {

class UploadWindow {
 public:
  explicit UploadWindow(Loop& loop) : loop_(loop), line_(loop) {}

  // Runs the upload once it fits.
  template <class T>
  Task<Result<T>> run(uint64_t bytes, Task<Result<T>> upload) {
    co_await line_.pass([&] { return fits_at(bytes); });
    const auto own = under_way_.insert(under_way_.end(), {loop_.now(), bytes});
    const Deferred leave([&] {
      under_way_.erase(own);
      line_.check();
    });
    Result<T> result = co_await upload;
    if (result) note_stored(*own);
    co_return result;
  }

 private:
  struct UnderWay {
    Time began;
    uint64_t bytes = 0;
  };

  Duration window_time() const;
  Time fits_at(uint64_t bytes) const;
  void note_stored(UnderWay upload);

  Loop& loop_;
  WaitingLine line_;
  std::list<UnderWay> under_way_;  // Oldest first.
  FadingSum stored_{tuning::kHostWindowTime};
  Duration quickest_{};  // Of the recent uploads.
  Time quickest_at_ = Time::min();
};

}  // namespace tierswap
