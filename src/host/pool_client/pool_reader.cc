#include "host/pool_client/pool_reader.h"

#include <algorithm>

#include "base/limits.h"
#include "base/rare_path.h"
#include "format/segment.h"
#include "format/serial.h"
#include "host/pool_client/tuning.h"

namespace tierswap {
namespace {

constexpr int kFailuresBeforeLost = tuning::kMissesBeforePageIsLost * tuning::kReadErrorsPerMiss;

pb::Request read_request(Serial segment, uint32_t offset, uint32_t length) {
  pb::Request request;
  auto& read = *request.mutable_read_segment();
  *read.mutable_name() = encode(segment);
  read.set_offset(offset);
  read.set_length(length);
  return request;
}

// A node's cache would only repeat a misread, so a retry asks for what its device has.
pb::Request read_request(const PoolReader::Wanted& wanted, bool is_retry) {
  pb::Request request = read_request(wanted.segment, wanted.offset, wanted.length);
  request.mutable_read_segment()->set_wants_signature(wanted.must_be_signed);
  request.mutable_read_segment()->set_uncached(wanted.is_uncached || is_retry);
  return request;
}

Task<> report_suspect(PoolLinks& links, Link link, Serial name) {
  pb::Request request;
  *request.mutable_suspect_segments()->add_names() = encode(name);
  co_await links.call(link, &PoolLink::writes, std::move(request), tuning::kPoolReadTimeout);
}

}  // namespace

struct PoolReader::Search {
  const Peer& peer_of(const Link& link) const { return (*link).*lane.connection; }

  Wanted wanted;
  Lane& lane;
  std::vector<Link> holders;
  Signal changed;
  bool found = false;
  std::map<PoolNodeId, int>
      failures;  // By node: read errors in a row, with a miss counting as several.
  std::map<PoolNodeId, Time> failing_since;  // When the first of those was answered.
  std::set<PoolNodeId> may_recover;          // One of those was an error or wrong bytes.
  std::set<PoolNodeId> had_no_copy;          // At their last answer.
  std::set<PoolNodeId> had_bad_copy;         // Likewise: one that may yet read right.
  std::set<const Peer*> awaited;             // The connections on which a call is open.
  // The last answer that ruled out a node which, until then, might have had the bytes.
  Time last_ruled_out;
  std::map<PoolNodeId, Time> last_asked;  // When the call began that each has answered last.
  Scope askers;
};

Task<Result<>> PoolReader::read(Wanted wanted, Time deadline) {
  const Serial name = wanted.segment;
  Lane& lane = wanted.length <= kMaxRecordBytes ? records_ : bulk_;
  Search search{std::move(wanted), lane, likely_holders(name, lane), Signal(loop_)};
  for (const Link& holder : search.holders) {
    ask(search, holder);
    co_await search.changed.wait(std::min(deadline, loop_.now() + lane.hedge_delay.get()));
    if (search.found) co_return {};
    if (!search.wanted.is_live()) co_return fail(Code::not_found);
    rare_path<"host: a pool read tries another copy">();
  }
  while (!search.found) {
    if (!segments_.find(name) || !search.wanted.is_live()) co_return fail(Code::not_found);
    // A read that is given up still takes its time on a slow link or drive, and would be asked for
    // again. So would a page whose drives are slow to fail, and its attempts would never add up.
    const bool is_failing = search.wanted.if_damaged == Code::corrupt &&
                            !search.wanted.is_uncached && !search.had_bad_copy.empty();
    if (loop_.now() >= deadline && !is_failing && !is_queued(search) &&
        std::ranges::none_of(search.awaited, &Peer::is_making_progress))
      co_return fail(Code::unreachable, "the pool does not answer");
    for (const Link& link : links_.all()) ask(search, link);
    co_await search.changed.wait_for(tuning::kPoolReadRetry.delay);
    if (!co_await is_gone(search)) continue;
    if (search.had_bad_copy.empty()) co_return fail(Code::lost, "no pool node has the page");
    co_return fail(search.wanted.if_damaged, "no pool node can read the page");
  }
  co_return {};
}

// Whether it waits for a node that keeps answering other reads. A check is given up even so.
bool PoolReader::is_queued(const Search& search) const {
  return !search.wanted.is_uncached && std::ranges::any_of(links_.all(), [&](const Link& link) {
    return search.awaited.contains(&search.peer_of(link)) &&
           search.lane.is_at_work(link, loop_.now());
  });
}

DirectPeer::Wait PoolReader::start_direct_read(PageLocation location) const {
  const auto [name, holders] = segments_.address_from_any_thread(location.segment());
  return links_.start_direct_call(holders,
                                  read_request(name, location.offset(), location.length()));
}

size_t PoolReader::Lane::queued(const Link& link) {
  const auto found = places.find(link->id());
  return unanswered[link->id()].size() + (found == places.end() ? 0 : found->second.waiting());
}

Duration PoolReader::Lane::backlog(const Link& link, Time now) {
  const std::multiset<Time>& asked = unanswered[link->id()];
  return asked.empty() ? 0s : now - *asked.begin();
}

bool PoolReader::Lane::has_read_since(const Link& link, Time since) const {
  const auto last = last_read.find(link->id());
  return last != last_read.end() && last->second > since;
}

bool PoolReader::Lane::is_at_work(const Link& link, Time now) const {
  return has_read_since(link, now - tuning::kPoolReadTimeout);
}

std::vector<Link> PoolReader::likely_holders(Serial name, Lane& lane) const {
  std::vector<Link> holders;
  if (const Segment* segment = segments_.find(name)) {
    for (const PoolNodeId id : segment->holders) {
      const Link link = links_.find(id);
      if (link && link->reads.responsive()) holders.push_back(link);
    }
  }
  const auto queued = [&](const Link& it) { return lane.queued(it); };
  std::ranges::rotate(holders, std::ranges::min_element(holders, {}, queued));
  return holders;
}

// While a holder works through its queue, or two have been asked, no other node is likely to have a
// copy. Asking them all would multiply the load just when the pool is behind.
bool PoolReader::is_worth_asking(const Search& search, const Link& link) const {
  const Time now = loop_.now();
  const Duration least = tuning::kMinBacklogRatioToHedge * search.lane.backlog(link, now);
  int awaited = 0;
  bool will_answer = false;
  for (const Link& holder : search.holders) {
    const Peer& peer = search.peer_of(holder);
    if (!peer.responsive()) continue;
    will_answer |= !search.failures.contains(holder->id());  // It has been passed over so far.
    if (!search.awaited.contains(&peer)) continue;
    if (search.lane.backlog(holder, now) < least) return false;
    ++awaited;
    will_answer |= !search.last_asked.contains(holder->id()) &&
                   search.lane.has_read_since(holder, now - tuning::kMaxPoolReadHedgeDelay);
  }
  return (awaited < 2 && !will_answer) || std::ranges::count(search.holders, link) > 0;
}

void PoolReader::ask(Search& search, const Link& link) {
  if (is_worth_asking(search, link) && search.failures.emplace(link->id(), 0).second)
    search.askers.spawn(ask_loop(search, link));
}

Task<> PoolReader::ask_loop(Search& search, Link link) {
  const Wanted& wanted = search.wanted;
  Retry retry(loop_, tuning::kPoolReadRetry);
  bool has_given_bytes = wanted.earlier.contains(link->id());
  for (const PoolNodeId id = link->id(); link && !search.found; link = links_.find(id)) {
    const Time asked = loop_.now();
    search.awaited.insert(&search.peer_of(link));
    const pb::Reply reply =
        co_await await_turn(search.lane, link, read_request(wanted, has_given_bytes));
    search.awaited.erase(&search.peer_of(link));
    has_given_bytes |= outcome(reply).has_value();
    if (outcome(reply)) search.lane.hedge_delay.note_answer(loop_.now() - asked);
    search.found = search.found || accepts(wanted, reply);
    if (!search.found && reply.has_more_variants() && !co_await try_variants(search, link)) {
      search.failures[id] = 0;
    } else if (!search.found) {
      note_failure(search, link, reply);
    }
    search.last_asked[id] = asked;
    search.changed.notify();
    if (search.found) link->direct.grow();
    if (!search.found) co_await retry.wait();
    while (rests_after_denial(search, id, loop_.now())) co_await retry.wait();
  }
}

// A holder that is silent for a moment must not have its reads repeated to every other node.
bool PoolReader::rests_after_denial(const Search& search, PoolNodeId node, Time now) {
  return search.had_no_copy.contains(node) &&
         now < search.last_asked.at(node) + tuning::kDenialLastsBesideAHolder &&
         std::ranges::any_of(
             search.holders,
             [&](const Link& holder) { return !search.last_asked.contains(holder->id()); });
}

// A call that times out while the node answers others is still in its queue, and the next one joins
// it there. If that counted as a failure, every holder's drive would come to read every page.
Task<pb::Reply> PoolReader::await_turn(Lane& lane, Link link, pb::Request request) {
  const Time first_asked = loop_.now();
  const auto place = co_await lane.places.try_emplace(link->id(), loop_).first->second.take();
  for (;;) {
    const Time asked = loop_.now();
    const Promise<pb::Reply> answered;
    scope_.spawn(call(lane, link, request, first_asked, place, answered));
    pb::Reply reply = co_await answered.future();
    if (!failed_with(outcome(reply), Code::unreachable) ||
        loop_.now() < asked + tuning::kPoolReadTimeout || !lane.is_at_work(link, loop_.now()))
      co_return reply;
  }
}

// It outlives the search, since a read that another node has answered is still in this one's queue.
Task<> PoolReader::call(Lane& lane, Link link, pb::Request request, Time first_asked,
                        ReadPlaces::Place /*place*/, Promise<pb::Reply> answered) {
  std::multiset<Time>& unanswered = lane.unanswered[link->id()];
  const auto asked = unanswered.insert(unanswered.end(), first_asked);
  ReadGate& gate = gates_.try_emplace(link->id(), loop_).first->second;
  if (&lane == &records_) co_await gate.pass();
  const Time sent = loop_.now();
  pb::Reply reply =
      co_await links_.call(link, lane.connection, std::move(request), tuning::kPoolReadTimeout);
  if (&lane == &records_) gate.note_end(sent);
  unanswered.erase(asked);
  if (outcome(reply)) lane.last_read[link->id()] = loop_.now();
  answered.set(std::move(reply));
}

bool PoolReader::accepts(const Wanted& wanted, const pb::Reply& reply) const {
  if (!outcome(reply) || reply.data().size() != wanted.length) return false;
  const Serial generation = decode(reply.generation());
  if (wanted.must_be_signed && generation != Serial{} &&
      signed_summary(links_.signer(), links_.owner(), wanted.segment, generation,
                     reply.generation_signature()) !=
          digest_of_summary(wanted.offset, reply.data()))
    return false;
  return wanted.accept(reply.data(), generation);
}

// The node keeps other versions of a bad block. Returns false if it fell silent before the last.
Task<bool> PoolReader::try_variants(Search& search, Link link) {
  const Wanted& wanted = search.wanted;
  pb::Request request = read_request(wanted, /*is_retry=*/true);
  for (uint32_t variant = 1; variant < kMaxVariantsOfRead && !search.found; ++variant) {
    rare_path<"host: a pool read tries another version of a bad block">();
    request.mutable_read_segment()->set_variant(variant);
    const pb::Reply reply =
        co_await links_.call(link, search.lane.connection, request, tuning::kPoolReadTimeout);
    search.found = search.found || accepts(wanted, reply);
    if (!reply.has_more_variants())
      co_return outcome(reply) || failed_with(outcome(reply), Code::corrupt);
  }
  co_return true;
}

void PoolReader::note_failure(Search& search, const Link& link, const pb::Reply& reply) {
  const Result<> answered = outcome(reply);
  const Serial generation = decode(reply.generation());
  int& failed = search.failures[link->id()];
  if (reply.is_starting()) {
    // Its disk may be the wrong one, so this is no miss. The hint goes, so that a read which has to
    // wait is seen to, and the next reconciliation brings it back.
    rare_path<"host: a node that has not checked its disk lacks a record">();
    failed = 0;
    Segment* segment = segments_.find(search.wanted.segment);
    if (segment && failed_with(answered, Code::not_found))
      segments_.set_holder(*segment, link->id(), HeldCopy::none);
    return;
  }
  // Repair may have given it a copy since, and that must get its own attempts.
  if (failed_with(answered, Code::not_found)) {
    if (search.had_no_copy.insert(link->id()).second) search.last_ruled_out = loop_.now();
  } else if (search.had_no_copy.erase(link->id()) > 0) {
    failed = 0;
  }
  Time& failing_since = search.failing_since[link->id()];
  if (failed == 0) {
    failing_since = loop_.now();
    search.may_recover.erase(link->id());
  }
  if (failed == 0 || (failed < kFailuresBeforeLost && search.may_recover.contains(link->id())))
    search.last_ruled_out = loop_.now();
  if (answered || failed_with(answered, Code::not_found)) {
    failed += tuning::kReadErrorsPerMiss;
  } else {
    failed = failed_with(answered, Code::corrupt) ? failed + 1 : 0;
  }
  const Segment* segment = segments_.find(search.wanted.segment);
  const bool is_outdated = answered && segment && generation < segment->generation;
  const bool is_bad_copy = answered ? !is_outdated : failed_with(answered, Code::corrupt);
  if (const auto earlier = search.wanted.earlier.extract(link->id()); earlier && is_bad_copy) {
    failed += earlier.mapped().failures;
    failing_since -= earlier.mapped().tried;
  }
  if (is_bad_copy) search.wanted.on_bad_copy(link->id(), {failed, loop_.now() - failing_since});
  if (is_outdated || failed_with(answered, Code::not_found)) {
    search.had_bad_copy.erase(link->id());
  } else {
    search.had_bad_copy.insert(link->id());
    search.may_recover.insert(link->id());
  }
  const bool is_first_failure = failed < 2 * tuning::kReadErrorsPerMiss;
  if (search.may_recover.contains(link->id()) &&
      loop_.now() < failing_since + tuning::kMinUnreadableCopyTime) {
    failed = std::min(failed, kFailuresBeforeLost - 1);
  }
  if (!answered || !search.wanted.is_live()) return;
  if (is_outdated) {
    rare_path<"host: a pool node's copy has missed a refill">();
    return;
  }

  rare_path<"host: a pool node returns wrong bytes">();
  if (!is_first_failure) return;
  ++corrupt_reads_;
  scope_.spawn(report_suspect(links_, link, search.wanted.segment));
}

// A node may have passed its copy on just before it was ruled out, to one that had denied having it
// earlier. So only calls that began after that count. The receiver may also be a member that this
// shard has not heard of, so the list of members is then read again.
Task<bool> PoolReader::is_gone(Search& search) {
  const auto all_lack_it = [&] {
    return !search.found && std::ranges::all_of(links_.all(), [&](const Link& link) {
      const auto asked = search.failures.find(link->id());
      return asked != search.failures.end() && asked->second >= kFailuresBeforeLost &&
             search.last_asked.at(link->id()) >= search.last_ruled_out;
    });
  };
  const Time ruled_out = search.last_ruled_out;
  co_return all_lack_it() && co_await share_refresh() && all_lack_it() &&
      search.last_ruled_out == ruled_out;
}

// Thousands of reads of lost pages may wait at once, and must not each call etcd. They share the
// next reading, since one that is already under way may miss a member that has just joined.
Task<bool> PoolReader::share_refresh() {
  for (const uint64_t next = refreshes_begun_ + 1; refreshes_ended_ < next;) {
    if (refreshes_begun_ == refreshes_ended_) {
      ++refreshes_begun_;
      scope_.spawn(refresh_members());
    } else {
      co_await refresh_ended_.wait();
    }
  }
  co_return last_refresh_succeeded_;
}

// A restored etcd may lack a member, but the node that gave it a copy knows of it. etcd is asked
// last, so that a read of a page on such a member does not wait for etcd.
Task<> PoolReader::refresh_members() {
  const std::vector<Link> asked = links_.all();
  last_refresh_succeeded_ =
      co_await links_.ask_for_members() && links_.all() == asked && co_await links_.refresh();
  ++refreshes_ended_;
  refresh_ended_.notify();
}

}  // namespace tierswap
