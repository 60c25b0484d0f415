#include "host/pool_client/inventory_reconciler.h"

#include <algorithm>

#include "base/rare_path.h"
#include "format/serial.h"

namespace tierswap {
namespace {

constexpr Duration kPeriod = 10s;
constexpr Duration kRetryPause = 1s;

}  // namespace

InventoryReconciler::InventoryReconciler(Loop& loop, PoolLinks& links, const PoolRoom& room,
                                         Uploader& uploader, CatalogPublisher& catalog,
                                         SegmentTable& segments)
    : loop_(loop),
      links_(links),
      room_(room),
      uploader_(uploader),
      catalog_(catalog),
      segments_(segments) {
  scope_.spawn(keep_surveying());
}

Task<> InventoryReconciler::keep_surveying() {
  for (;;) {
    for (const Link& link : links_.all()) {
      const Visit& visit = visits_[link->id()];
      // A drop that a node missed may be all that makes the pool full.
      const bool urgent = room_.is_full() && loop_.now() >= visit.began + kRetryPause;
      const bool due =
          urgent || visit.connection != link->writes.connections() || loop_.now() >= visit.next;
      if (due && !visit.under_way && link->writes.responsive()) scope_.spawn(survey(link));
    }
    co_await links_.changed().wait_for(kRetryPause);
  }
}

Task<> InventoryReconciler::survey(Link link) {
  Visit& visit = visits_[link->id()];
  visit = {.connection = link->writes.connections(), .began = loop_.now(), .under_way = true};
  const Serial horizon = uploader_.horizon();
  pb::Request request;
  request.mutable_list_segments();
  const pb::Reply reply = co_await links_.call(link, &PoolLink::writes, request, kPeriod);
  const bool complete = outcome(reply) && catalog_.has_published();
  visit.under_way = false;
  visit.next = loop_.now() + loop_.jitter(complete ? kPeriod : kRetryPause);
  if (!outcome(reply)) co_return;

  std::set<Serial> held;
  for (const auto& name : reply.segments().names()) held.insert(decode(name));
  update_hints(link->id(), held, horizon);

  // What this shard does not know is garbage only once its own catalog is the one that counts.
  if (!complete) co_return;
  std::vector<Serial> garbage;
  std::ranges::copy_if(held, std::back_inserter(garbage),
                       [&](Serial name) { return name < horizon && !segments_.find(name); });
  if (!garbage.empty()) rare_path<"host: a survey finds garbage">();
  uploader_.drop(garbage);
}

void InventoryReconciler::update_hints(PoolNodeId node, const std::set<Serial>& held,
                                       Serial horizon) {
  for (const auto& [name, handle] : segments_.by_name()) {
    if (name >= horizon) break;  // Uploaded since the question was put.
    std::vector<PoolNodeId>& holders = segments_.at(handle).holders;
    if (!held.contains(name)) {
      std::erase(holders, node);
    } else if (std::ranges::find(holders, node) == holders.end()) {
      holders.push_back(node);
    }
  }
}

}  // namespace tierswap
