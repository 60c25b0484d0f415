#include "host/pool_client/upload_window.h"

#include <ranges>

namespace tierswap {

// A window whose time is less than an upload takes on idle nodes would close.
Duration UploadWindow::window_time() const {
  return std::max(tuning::kHostWindowTime, 2 * quickest_);
}

// An upload that is far later than the rest waits for a node that hangs, and no longer counts.
Time UploadWindow::fits_at(uint64_t bytes) const {
  const uint64_t window = std::max(tuning::kMinHostWindowBytes, stored_.get(loop_.now()));
  for (const UnderWay& upload : std::views::reverse(under_way_)) {
    if ((bytes += upload.bytes) > window) return upload.began + 3 * window_time();
  }
  return Time::min();
}

void UploadWindow::note_stored(UnderWay upload) {
  const Time now = loop_.now();
  if (now - upload.began < quickest_ || quickest_at_ < now - tuning::kQuickestUploadLifetime) {
    quickest_ = now - upload.began;
    quickest_at_ = now;
  }
  stored_.set_time_constant(window_time(), now);
  stored_.add(upload.bytes, now);
}

}  // namespace tierswap
