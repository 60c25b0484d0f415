// Reads bytes of a segment from whichever node has them. It asks one likely holder, then the other
// after a hedge delay, and then every node. It takes the first answer that the caller can verify.
// The reader belongs to the shard's loop, except where noted.
//
// The holder with the fewest of this host's reads unanswered is asked first. A node's *backlog* is
// the age of the oldest of those, and a hedge goes only to a node with far less. So reads avoid a
// slow node, and add nothing to the load when all nodes are slow (journal/458). Nodes that are not
// known to hold a copy are left alone while a holder keeps answering (journal/bugs/2755).
#pragma once

#include <set>

#include "host/pool_client/pool_links.h"
#include "host/pool_client/read_gate.h"
#include "host/pool_client/read_places.h"
#include "host/pool_client/tuning.h"
#include "io/adaptive_timeout.h"

namespace tierswap {

class PoolReader {
 public:
  // The attempts in a row at which a node's copy has not read right.
  struct Attempts {
    int failures = 0;
    Duration tried{};
  };
  using AttemptsByNode = std::map<PoolNodeId, Attempts>;

  struct Wanted {
    Serial segment;
    uint32_t offset = 0;
    uint32_t length = 0;
    // Called until it returns true, with the generation of the copy. It keeps what it needs.
    std::function<bool(ByteView, Serial)> accept;
    // For a record: whether its page still points to it. If not, a refill may have replaced it.
    std::function<bool()> is_live = [] { return true; };
    // The code of the failure if some node has a copy, but cannot read the right bytes from it.
    Code if_damaged = Code::lost;
    // For a summary: that of a refilled copy must be the one that was signed with its generation.
    bool must_be_signed = false;
    bool is_uncached = false;  // The bytes are to come from a node's device.
    // Those of a read that was cancelled. A node's count once its copy has failed again.
    AttemptsByNode earlier;
    std::function<void(PoolNodeId, Attempts)> on_bad_copy = [](PoolNodeId, Attempts) {};
  };

  PoolReader(Loop& loop, PoolLinks& links, SegmentTable& segments, uint64_t& corrupt_reads)
      : loop_(loop), links_(links), segments_(segments), corrupt_reads_(corrupt_reads) {}

  // Fails with `lost` only when every member has checked its disk and denied having the bytes, more
  // than once; with `unreachable` at the deadline, unless it is only slow; and with `not_found` if
  // the segment is retired, or the record dies, meanwhile.
  Task<Result<>> read(Wanted wanted, Time deadline);

  const SlotKey& slot_key() const { return links_.slot_key(); }

  // Any thread may call this. It asks one holder, once, and the caller must verify the answer.
  DirectPeer::Wait start_direct_read(PageLocation location) const;

  // Whether a node that holds it seems to respond. Any thread may call the second.
  bool is_reachable(const Segment& segment) const { return links_.can_read(segment.holders); }
  bool is_reachable(PageLocation location) const {
    return links_.can_read(segments_.address_from_any_thread(location.segment()).holders);
  }

  // Its holders that have answered without a break since it was last seen. A node that has lost its
  // disk has had a break, so these still have their copies. Once a node has called its copy
  // damaged, they count as one at most: repair passes holes on.
  size_t known_copies(const Segment& segment) const {
    const size_t steady = links_.count_steady(segment.holders, segment.seen_at);
    return segment.was_called_damaged ? std::min<size_t>(steady, 1) : steady;
  }

 private:
  struct Search;
  // The reads that share a kind of connection, and so take about as long.
  struct Lane {
    size_t queued(const Link& link);
    Duration backlog(const Link& link, Time now);
    bool has_read_since(const Link& link, Time since) const;
    bool is_at_work(const Link& link, Time now) const;  // It has lately answered with bytes.

    Peer PoolLink::* connection;
    AdaptiveTimeout hedge_delay{tuning::kMinPoolReadHedgeDelay, tuning::kMaxPoolReadHedgeDelay};
    std::map<PoolNodeId, ReadPlaces> places;
    std::map<PoolNodeId, std::multiset<Time>> unanswered;  // When each was first asked for.
    std::map<PoolNodeId, Time> last_read;                  // When it last answered with bytes.
  };

  std::vector<Link> likely_holders(Serial name, Lane& lane) const;
  bool is_queued(const Search& search) const;
  bool is_worth_asking(const Search& search, const Link& link) const;
  static bool rests_after_denial(const Search& search, PoolNodeId node, Time now);
  void ask(Search& search, const Link& link);
  Task<> ask_loop(Search& search, Link link);
  Task<pb::Reply> await_turn(Lane& lane, Link link, pb::Request request);
  Task<> call(Lane& lane, Link link, pb::Request request, Time first_asked, ReadPlaces::Place place,
              Promise<pb::Reply> answered);
  bool accepts(const Wanted& wanted, const pb::Reply& reply) const;
  Task<bool> try_variants(Search& search, Link link);
  void note_failure(Search& search, const Link& link, const pb::Reply& reply);
  Task<bool> is_gone(Search& search);
  Task<bool> share_refresh();
  Task<> refresh_members();

  Loop& loop_;
  PoolLinks& links_;
  SegmentTable& segments_;
  uint64_t& corrupt_reads_;
  Lane records_{&PoolLink::reads};
  Lane bulk_{&PoolLink::writes};
  std::map<PoolNodeId, ReadGate> gates_;  // For records.
  // Readings of the list of members, of which at most one is under way.
  uint64_t refreshes_begun_ = 0;
  uint64_t refreshes_ended_ = 0;
  bool last_refresh_succeeded_ = false;
  Signal refresh_ended_{loop_};
  Scope scope_;
};

}  // namespace tierswap
