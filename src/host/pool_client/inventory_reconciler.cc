#include "host/pool_client/inventory_reconciler.h"

#include <algorithm>
#include <ranges>

#include "base/rare_path.h"
#include "format/bitmap.h"
#include "format/serial.h"
#include "host/pool_client/tuning.h"

namespace tierswap {
namespace {

bool lists_generations(const pb::Segments& list) {
  return list.generations_size() == list.names_size();
}

}  // namespace

InventoryReconciler::InventoryReconciler(Loop& loop, PoolLinks& links, const PoolRoom& room,
                                         Uploader& uploader, SegmentTable& segments,
                                         std::function<Serial()> dead_below)
    : loop_(loop),
      links_(links),
      room_(room),
      uploader_(uploader),
      segments_(segments),
      dead_below_(std::move(dead_below)) {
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
  const bool finds_garbage = dead_below_() != Serial{};
  bool is_answered = true;
  bool has_generations = true;
  pb::Request request;
  for (pb::ListSegments& list = *request.mutable_list_segments();;) {
    const Serial horizon = uploader_.horizon();
    const pb::Reply reply =
        co_await links_.call(link, &PoolLink::writes, request, tuning::kReconcileInterval);
    is_answered &= outcome(reply).has_value();
    has_generations &= lists_generations(reply.segments());
    if (outcome(reply)) compare(link->id(), decode(list.after()), reply.segments(), horizon);
    if (!reply.segments().has_more() || reply.segments().names().empty()) break;
    *list.mutable_after() = *reply.segments().names().rbegin();
  }
  if (is_answered && has_generations) link->inventory_began = round.began;
  const bool complete = is_answered && finds_garbage;
  round.under_way = false;
  round.next = loop_.now() +
               loop_.jitter(complete ? tuning::kReconcileInterval : tuning::kReconcileRetryDelay);
}

// A segment at or above the horizon was uploaded after the request was sent.
void InventoryReconciler::compare(PoolNodeId node, Serial after, const pb::Segments& list,
                                  Serial horizon) {
  std::map<Serial, Serial> held;  // The generation of each name.
  std::set<Serial> damaged;
  for (int i = 0; i < list.names_size(); ++i) {
    if (test_bit(list.damaged(), i)) damaged.insert(decode(list.names(i)));
    held.emplace_hint(held.end(), decode(list.names(i)),
                      lists_generations(list) ? decode(list.generations(i)) : Serial{});
  }
  const auto& table = segments_.by_name();
  for (auto at = table.upper_bound(after); at != table.end() && at->first < horizon; ++at) {
    if (list.has_more() && (held.empty() || at->first > held.rbegin()->first)) break;
    Segment& segment = segments_.at(at->second);
    HeldCopy copy = HeldCopy::none;
    if (const auto found = held.find(at->first); found != held.end())
      copy = found->second < segment.generation ? HeldCopy::partial : HeldCopy::current;
    if (damaged.contains(at->first)) copy = HeldCopy::partial;
    segments_.set_holder(segment, node, copy);
  }

  const Serial dead_below = std::min(horizon, dead_below_());
  std::vector<Serial> garbage;
  std::ranges::copy_if(held | std::views::keys, std::back_inserter(garbage),
                       [&](Serial name) { return name < dead_below && !segments_.find(name); });
  if (!garbage.empty()) rare_path<"host: reconciliation finds garbage">();
  uploader_.drop(garbage);
}

}  // namespace tierswap
