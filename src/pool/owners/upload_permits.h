// Grants hosts their turns to send segments and refills through this node. So uploads queue on the
// hosts, where they delay nobody, and not in this node's sockets, where pings and catalogs would
// wait behind them. The manager owns it, on the node's loop.
//
// Each partner has a window of its own, so a slow one holds up only the uploads that go to it. A
// window is what that pair has lately stored in `kUploadWindowTime`, or in the time that an upload
// must wait for syncs if that is longer, within fixed bounds.
// The host that has lately uploaded least goes first.
//
// A permit counts until both nodes have answered its put. This node sees that if it relays the put,
// and is otherwise told by the host.
//
// Permits only pace, and nothing about them is journalled. A put without one is taken too, as soon
// as the largest window would have room for it.
#pragma once

#include <list>
#include <map>

#include "base/fading_sum.h"
#include "base/ids.h"
#include "base/limits.h"
#include "base/task.h"
#include "format/messages.pb.h"
#include "io/signal.h"
#include "pool/owners/tuning.h"

namespace tierswap {

class UploadPermits {
 public:
  // `partners` returns the nodes that a put could be relayed to now, and `sync_time` how long
  // this node's disk takes to sync next to nothing.
  UploadPermits(Loop& loop, std::function<std::vector<PoolNodeId>()> partners,
                std::function<Duration()> sync_time)
      : loop_(loop),
        partners_(std::move(partners)),
        sync_time_(std::move(sync_time)),
        put_ended_(loop) {}

  // Returns on the owner's turn, or without a permit after about `kPermitWait` or a window's time.
  Task<pb::Reply> answer(pb::Request request);
  // For any request that has come from its owner. A put or a refill of so many bytes waits for room
  // in its window, and takes that up until the result is called.
  Task<Callback> use(const pb::Request& request, uint64_t bytes);
  void take_back(OwnerId owner, PoolNodeId partner);

 private:
  struct Permit {
    OwnerId owner{};
    uint64_t bytes = 0;
    Time lapses_at;  // Never, while its put is here.
    bool is_used = false;
  };
  struct Window {
    std::list<Permit> permits;
    uint64_t relayed_bytes = 0;  // Of the puts that have arrived.
    FadingSum stored{tuning::kUploadWindowTime};
  };
  struct Waiter {
    OwnerId owner{};
    uint64_t bytes = 0;
    std::vector<PoolNodeId> partners;
    FadingSum uploaded{kUploadFairnessTime};
    Promise<std::optional<PoolNodeId>> answer;
  };

  Duration window_time() const;
  void close(Window& window, std::list<Permit>::iterator permit);
  void grant_all_that_fit();
  bool has_room(Window& window, uint64_t bytes, uint64_t min_window_bytes) const;
  bool is_used_by_others(OwnerId owner) const;
  FadingSum& granted_to(OwnerId owner);

  Loop& loop_;
  std::function<std::vector<PoolNodeId>()> partners_;
  std::function<Duration()> sync_time_;
  std::map<PoolNodeId, Window> windows_;
  std::list<Waiter*> waiters_;  // In the order of their turns.
  std::map<OwnerId, FadingSum> granted_;
  Signal put_ended_;
};

}  // namespace tierswap
