#include "host/pool_client/inventory_reconciler.h"

#include <algorithm>

#include "base/rare_path.h"
#include "format/serial.h"
#include "host/pool_client/tuning.h"

namespace tierswap {

InventoryReconciler::InventoryReconciler(Loop& loop, PoolLinks& links, const PoolRoom& room,
                                         Uploader& uploader, CatalogPublisher& catalog,
                                         SegmentTable& segments)
    : loop_(loop),
      links_(links),
      room_(room),
      uploader_(uploader),
      catalog_(catalog),
      segments_(segments) {
  scope_.spawn(reconcile_loop());
}

Task<> InventoryReconciler::reconcile_loop() {
  for (;;) {
    for (const Link& link : links_.all()) {
      const Round& round = rounds_[link->id()];
      // The pool may be full only because a node missed a request to drop segments.
      const bool urgent =
          room_.is_full() && loop_.now() >= round.began + tuning::kReconcileRetryDelay;
      const bool due =
          urgent || round.connection != link->writes.connections() || loop_.now() >= round.next;
      if (due && !round.under_way && link->writes.responsive()) scope_.spawn(reconcile(link));
    }
    co_await links_.changed().wait_for(tuning::kReconcileRetryDelay);
  }
}

Task<> InventoryReconciler::reconcile(Link link) {
  Round& round = rounds_[link->id()];
  round = {.connection = link->writes.connections(), .began = loop_.now(), .under_way = true};
  const Serial horizon = uploader_.horizon();
  pb::Request request;
  request.mutable_list_segments();
  const pb::Reply reply =
      co_await links_.call(link, &PoolLink::writes, request, tuning::kReconcileInterval);
  const bool complete = outcome(reply) && catalog_.has_published();
  round.under_way = false;
  round.next = loop_.now() +
               loop_.jitter(complete ? tuning::kReconcileInterval : tuning::kReconcileRetryDelay);
  if (!outcome(reply)) co_return;

  std::set<Serial> held;
  for (const auto& name : reply.segments().names()) held.insert(decode(name));
  update_hints(link->id(), held, horizon);

  // Until this epoch has published a catalog, a recovery could still need segments that the table
  // lacks.
  if (!complete) co_return;
  std::vector<Serial> garbage;
  std::ranges::copy_if(held, std::back_inserter(garbage),
                       [&](Serial name) { return name < horizon && !segments_.find(name); });
  if (!garbage.empty()) rare_path<"host: reconciliation finds garbage">();
  uploader_.drop(garbage);
}

void InventoryReconciler::update_hints(PoolNodeId node, const std::set<Serial>& held,
                                       Serial horizon) {
  for (const auto& [name, handle] : segments_.by_name()) {
    if (name >= horizon) break;  // Uploaded after the request was sent.
    segments_.set_holder(segments_.at(handle), node, held.contains(name));
  }
}

}  // namespace tierswap
