#include "sim/catalog_tracker.h"

#include "format/bitmap.h"
#include "format/catalog_update.h"
#include "format/messages.pb.h"

namespace tierswap::sim {

void CatalogTracker::on_request_to(const std::string& node, ByteView message) {
  pb::Request request;
  request.ParseFromArray(message.data(), static_cast<int>(message.size()));
  if (!request.record_ledger().has_catalog()) return;
  const pb::CatalogUpdate& update = request.record_ledger().catalog();
  for (const auto& name : update.removed()) listed_since_.erase(decode(name));
  for (const pb::Catalog::Segment& segment : update.catalog().segments()) {
    auto& slots = listed_since_[decode(segment.name())];
    for (uint32_t slot = 0; slot < segment.slots(); ++slot) {
      if (test_bit(segment.current(), slot)) {
        slots.try_emplace(slot, number_of(update));
      } else if (slots.contains(slot) && slots.at(slot) <= number_of(update)) {
        slots.erase(slot);  // An earlier catalog may leave late, on a new connection.
      }
    }
  }
  if (!is_unfinished(update)) unanswered_[{node, request.id()}] = number_of(update);
}

void CatalogTracker::on_reply_from(const std::string& node, ByteView message) {
  pb::Reply reply;
  if (unanswered_.empty() ||
      !reply.ParseFromArray(message.data(), static_cast<int>(message.size())) ||
      !reply.has_ledger_receipt() || reply.error_code() != 0) {
    return;
  }
  // A call on the host's other connection may have the same id.
  const auto call = unanswered_.find({node, reply.id()});
  if (call == unanswered_.end() || decode(reply.ledger_receipt().catalog()) < call->second) return;
  for (const auto& [other, number] : stored_on_) {
    if (other != node) stored_ = std::max(stored_, std::min(number, call->second));
  }
  stored_on_[node] = call->second;
  unanswered_.erase(call);
  std::erase_if(unanswered_, [this](const auto& call) { return call.second <= stored_; });
}

bool CatalogTracker::is_listed(Serial segment, uint32_t slot) const {
  const auto slots = listed_since_.find(segment);
  if (slots == listed_since_.end()) return false;
  const auto since = slots->second.find(slot);
  return since != slots->second.end() && since->second <= stored_;
}

}  // namespace tierswap::sim
