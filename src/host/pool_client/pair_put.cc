#include "host/pool_client/pair_put.h"

#include "host/pool_client/tuning.h"
#include "io/gather.h"
#include "io/on_worker.h"

namespace tierswap {

Task<pb::Reply> put_on_pair(Loop& loop, PoolLinks& links, PermitRequester& permits, Permit permit,
                            pb::Request request, Duration timeout) {
  const auto& [nodes, versions] = permit;
  if (!versions)
    co_return co_await links.call_pair(nodes[0], nodes[1], std::move(request), timeout);

  const bool is_long = request.put_segment().data().size() >= tuning::kMinPacedSegmentBytes;
  auto make_both = [request = std::move(request)]() mutable {
    return std::array<pb::Request, 2>{request, std::move(request)};
  };
  std::array<pb::Request, 2> requests = co_await on_worker(loop, std::move(make_both));
  requests[0].mutable_relay()->set_keeps_permit(true);
  std::vector<Task<pb::Reply>> calls;
  for (const size_t i : {0, 1}) {
    Task<pb::Reply> put = links.carry_to(nodes, *versions, i, std::move(requests[i]), timeout);
    calls.push_back(is_long ? links.pacer().send(nodes[i]->reads, std::move(put), timeout)
                            : std::move(put));
  }
  const std::vector<pb::Reply> replies = co_await gather(std::move(calls));
  permits.give_back(permit);
  co_return outcome(replies[0]) ? replies[1] : replies[0];
}

}  // namespace tierswap
