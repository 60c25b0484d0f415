#include "host/placement/temporal_streams.h"

namespace tierswap {
namespace {

// An entry must outlast its page's stay in the guest and then its absence.
constexpr float kEntriesPerPage = 1.5;

}  // namespace

TemporalStreams::TemporalStreams(uint32_t pages, IsAbsent is_absent)
    : capacity_(static_cast<uint32_t>(kEntriesPerPage * static_cast<float>(pages))),
      is_absent_(std::move(is_absent)),
      log_(capacity_, pages - 1),
      positions_(pages, capacity_),
      streams_(capacity_, [this](uint32_t position) {
        return is_latest_entry(position) && is_absent_(log_[position]);
      }) {}

uint32_t TemporalStreams::on_miss(PageNo page, float price, std::vector<PageNo>& wanted) {
  if (!was_ever_logged(page) || log_[positions_[page] - 1] != page) return 0;
  const size_t first = wanted.size();
  const uint32_t used = streams_.on_miss(positions_[page] - 1, price, wanted);
  for (size_t i = first; i < wanted.size(); ++i) wanted[i] = log_[wanted[i]];
  return used;
}

void TemporalStreams::log(PageNo page) {
  log_.set(head_, page);
  positions_.set(page, head_ + 1);
  head_ = (head_ + 1) % capacity_;
}

bool TemporalStreams::is_latest_entry(uint32_t position) const {
  return positions_[log_[position]] == position + 1;
}

}  // namespace tierswap
